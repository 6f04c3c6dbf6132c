//! One edit to a string of bytes.

use arbitrary::Arbitrary;

#[derive(Arbitrary, Debug)]
pub struct Splice {
    at: u16,
    change: Change,
}

#[derive(Arbitrary, Debug)]
enum Change {
    Overwrite(Vec<u8>),
    Replace {
        length: u8,
        with: Vec<u8>,
    },
    /// Replaces one number of the codec's, whatever its length, so that what follows still parses.
    Number(u64),
    /// The same with a number near a power of two, where sums overflow.
    Edge {
        bits: u8,
        below: u8,
    },
    Cut,
}

impl Splice {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let at = usize::from(self.at) % (bytes.len() + 1);
        let rest = &bytes[at..];
        let number = |value: u64| {
            let length = 1 + rest.iter().take_while(|&&byte| byte >= 0x80).count();
            (length, kelpie_types::codec::encode(&value).to_vec())
        };
        let (length, with) = match &self.change {
            Change::Overwrite(with) => (with.len(), with.clone()),
            Change::Replace { length, with } => (usize::from(*length), with.clone()),
            Change::Number(value) => number(*value),
            Change::Edge { bits, below } => {
                number((u64::MAX >> (bits % 8 * 8)).saturating_sub(u64::from(below % 4)))
            }
            Change::Cut => (rest.len(), Vec::new()),
        };
        bytes.splice(at..at + length.min(bytes.len() - at), with);
    }
}
