//! Numbers of seven bits a byte, as postcard stores them. Through postcard, they were most of a cache miss.

#[inline(always)]
pub fn put(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    let (mut number, mut shift) = (0, 0u32);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).wrapping_shl(shift);
        if byte < 0x80 {
            return Some(number);
        }
        shift = shift.wrapping_add(7);
    }
}

/// It is short if the two are close, whichever is larger.
#[inline(always)]
pub fn put_difference(number: u64, previous: u64, out: &mut Vec<u8>) {
    let difference = number.wrapping_sub(previous) as i64;
    put((difference << 1 ^ difference >> 63) as u64, out);
}

#[inline(always)]
pub fn take_difference(previous: u64, bytes: &mut &[u8]) -> Option<u64> {
    let zigzag = take(bytes)?;
    Some(previous.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
}

/// Bytes, after their length.
pub fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

pub fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take(bytes)?).ok()?;
    bytes.split_off(..length)
}
