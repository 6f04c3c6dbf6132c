//! The recordings of real guests, which are built into the program. `traces/README.md` defines their format.

use std::ops::Range;

const MAGIC: &[u8] = b"kelpie trace 1\n";

macro_rules! recordings {
    ($($name:literal,)*) => {
        &[$(($name, include_bytes!(concat!("../../traces/", $name, ".trace")))),*]
    };
}

const RECORDINGS: &[(&str, &[u8])] = recordings![
    "backup-native-gzip-xfs",
    "backup-receive-xfs",
    "build-ext4",
    "build-native-ext4",
    "build-native-xfs",
    "install-native-paused-ext4",
    "postgres-10-ext4",
    "postgres-40-ext4-sector-63",
    "postgres-native-10-xfs",
    "postgres-native-100-xfs",
    "postgres-native-850-ext4",
    "redis-always-xfs",
    "redis-each-second-ext4",
    "redis-each-second-xfs",
    "sqlite-ext4",
    "sqlite-ext4-sector-63",
    "syslog-ext4",
    "syslog-ext4-sector-63",
    "syslog-xfs",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read = 0,
    Write = 1,
    FuaWrite = 2,
    Flush = 3,
    Trim = 4,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recorded {
    pub at_us: u64,
    pub operation: Operation,
    /// Empty for a flush.
    pub sectors: Range<u64>,
}

/// The requests of the recording with this name, in order.
pub fn requests(name: &str) -> impl Iterator<Item = Recorded> + use<> {
    let (_, bytes) = RECORDINGS.iter().find(|(known, _)| *known == name).expect("the host names a recording");
    decode(bytes)
}

fn decode(bytes: &[u8]) -> impl Iterator<Item = Recorded> {
    use Operation::*;
    let mut rest = bytes.strip_prefix(MAGIC).expect("a recording begins with the magic words");
    let (mut at_us, mut last_end) = (0, 0_u64);
    std::iter::from_fn(move || {
        let head = take_number(&mut rest)?;
        at_us += head >> 3;
        let operation = [Read, Write, FuaWrite, Flush, Trim][head as usize & 7];
        if operation == Flush {
            return Some(Recorded { at_us, operation, sectors: 0..0 });
        }
        let [jump, length] =
            [(); 2].map(|()| take_number(&mut rest).expect("a recording ends between requests"));
        let start = if jump % 2 == 0 { last_end + jump / 2 } else { last_end - jump.div_ceil(2) };
        last_end = start + length;
        Some(Recorded { at_us, operation, sectors: start..last_end })
    })
}

/// LEB128.
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let (digits, rest) = bytes.split_at(bytes.iter().position(|byte| byte & 0x80 == 0)? + 1);
    *bytes = rest;
    Some(digits.iter().rev().fold(0, |number, digit| number << 7 | u64::from(digit & 0x7f)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_example_is_understood() {
        let bytes = [MAGIC, &[0x29, 0x7e, 0x08, 0xa3, 0x06, 0x00, 0x0f, 0x01]].concat();
        let expected =
            [(5, Operation::Write, 63..71), (105, Operation::Flush, 0..0), (105, Operation::Read, 63..64)];
        let expected = expected.map(|(at_us, operation, sectors)| Recorded { at_us, operation, sectors });
        assert_eq!(decode(&bytes).collect::<Vec<_>>(), expected);
    }
}
