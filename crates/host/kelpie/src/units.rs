//! Sizes and times, as people type and read them.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

/// A number of bytes. It parses from `4096`, `64K` or `10GiB`, and displays rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(pub u64);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SizeError {
    #[error("a size is a whole number of bytes, or of K, M, G or T (powers of 1024), such as 10G")]
    Malformed,
    #[error("that size is too large")]
    TooLarge,
}

impl FromStr for Size {
    type Err = SizeError;

    fn from_str(text: &str) -> Result<Self, SizeError> {
        let unit = text.trim_start_matches(|c: char| c.is_ascii_digit());
        let digits = &text[..text.len() - unit.len()];
        let shift = match unit.to_ascii_uppercase().as_str() {
            _ if digits.is_empty() => return Err(SizeError::Malformed),
            "" | "B" => 0,
            "K" | "KIB" => 10,
            "M" | "MIB" => 20,
            "G" | "GIB" => 30,
            "T" | "TIB" => 40,
            _ => return Err(SizeError::Malformed),
        };
        let bytes = digits.parse::<u64>().ok().and_then(|count| count.checked_mul(1 << shift));
        bytes.map(Self).ok_or(SizeError::TooLarge)
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let power = self.0.checked_ilog(1024).unwrap_or(0) as usize;
        let amount = format!("{:.1}", self.0 as f64 / (1u64 << (10 * power)) as f64);
        let unit = ["B", "K", "M", "G", "T", "P", "E"][power];
        write!(f, "{}{unit}", amount.strip_suffix(".0").unwrap_or(&amount))
    }
}

/// A length of time. It parses from `8s`, `5m` or `1h 30m`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span(pub Duration);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SpanError {
    #[error("M could mean minutes, months or MiB; this is a duration, such as 8s, 5m or 2h")]
    Ambiguous,
    #[error("{0}")]
    Malformed(#[from] humantime::DurationError),
}

impl FromStr for Span {
    type Err = SpanError;

    fn from_str(text: &str) -> Result<Self, SpanError> {
        if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
            return Err(SpanError::Ambiguous);
        }
        Ok(Self(humantime::parse_duration(text)?))
    }
}

impl From<Span> for Duration {
    fn from(span: Span) -> Self {
        span.0
    }
}

impl std::ops::Deref for Span {
    type Target = Duration;

    fn deref(&self) -> &Duration {
        &self.0
    }
}

pub fn date(unix_seconds: u64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(unix_seconds.min(END_OF_9999));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Such as "1 disk" or "3 disks".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse_exactly_or_not_at_all() {
        for (text, bytes) in [("0", 0), ("512", 512), ("4k", 4096), ("3MiB", 3 << 20), ("16T", 16 << 40)] {
            assert_eq!(text.parse(), Ok(Size(bytes)));
        }
        for text in ["", "G", "-1", "+1", "1.5G", "1 G", "1GG", "10GB", "١"] {
            assert_eq!(text.parse::<Size>(), Err(SizeError::Malformed), "{text}");
        }
        for text in ["16777216T", "18446744073709551616"] {
            assert_eq!(text.parse::<Size>(), Err(SizeError::TooLarge));
        }
    }

    #[test]
    fn a_duration_has_no_capital_m() {
        for (text, seconds) in [("8s", 8), ("5m", 300), ("1h 30m", 5400), ("14d", 14 * 86_400)] {
            assert_eq!(text.parse(), Ok(Span(Duration::from_secs(seconds))));
        }
        for text in ["5M", "5 M", "1h5M", "4M30s"] {
            assert_eq!(text.parse::<Span>(), Err(SpanError::Ambiguous), "{text}");
        }
        for text in ["", "5", "4MB", "4K", "-1s"] {
            assert!(text.parse::<Span>().is_err(), "{text}");
        }
    }

    #[test]
    fn sizes_display_briefly() {
        let shown = [0, 1023, 1536, 10 << 30, u64::MAX].map(|bytes| Size(bytes).to_string());
        assert_eq!(shown, ["0B", "1023B", "1.5K", "10G", "16E"]);
    }
}
