//! The serial number by which a guest tells its disks apart, and which its `fstab` may name.

use crate::wire::{SERIAL_SIZE, Serial};

/// No name has it, and udev keeps it.
const SEPARATOR: char = '+';
/// Five bits each, which is enough for any id.
const ID_DIGITS: usize = 13;

/// The name, if that is shorter than a serial number. Otherwise its start and `id`, which no other disk has.
///
/// Earlier releases cut a long name short. A disk that `keeps_old_serial` still does, and no other can then have the same.
pub fn serial_number(name: &str, id: u64, keeps_old_serial: bool) -> Serial {
    let mut text = name.to_owned();
    if name.len() >= SERIAL_SIZE && !keeps_old_serial {
        text.truncate(name.floor_char_boundary(SERIAL_SIZE - 1 - ID_DIGITS));
        text.push(SEPARATOR);
        let digit =
            |place: usize| char::from_digit((id >> (5 * place)) as u32 % 32, 32).expect("it is a digit");
        text.extend((0..ID_DIGITS).rev().map(digit));
    }
    std::array::from_fn(|place| text.as_bytes().get(place).copied().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_that_does_not_fit_is_replaced() {
        let long = "customer-4711-webserver-disk-0";
        assert_eq!(&serial_number("web1", 7, false), b"web1\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0");
        assert_eq!(&serial_number(long, 33, true), b"customer-4711-webser");
        assert_eq!(&serial_number(long, 33, false), b"custom+0000000000011");
        assert_eq!(&serial_number(&long[..20], u64::MAX, false), b"custom+fvvvvvvvvvvvv");
    }
}
