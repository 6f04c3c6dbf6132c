//! Decompressing an image as it is read.

use std::io::{self, BufRead, BufReader, Read};

use super::format::Compression;

/// The most that `zstd --long` uses.
const ZSTD_WINDOW_LOG_MAX: u32 = 31;

type Input = BufReader<Box<dyn Read + Send>>;

/// Reads every member of a file that has several, as parallel compressors write. It goes from one to the next itself,
/// to see what follows the last.
pub struct Decompressor {
    compression: Compression,
    member: Option<Member>,
    /// The flag that would take its input as the disk.
    raw_flag: String,
}

enum Member {
    Gzip(Box<flate2::bufread::GzDecoder<Input>>),
    Xz(Box<liblzma::bufread::XzDecoder<Input>>),
    Bzip2(bzip2::bufread::BzDecoder<Input>),
    Zstd(zstd::Decoder<'static, Input>),
}

impl Member {
    fn begin(compression: Compression, input: Input) -> io::Result<Self> {
        Ok(match compression {
            Compression::Gzip => Self::Gzip(flate2::bufread::GzDecoder::new(input).into()),
            Compression::Xz => Self::Xz(liblzma::bufread::XzDecoder::new(input).into()),
            Compression::Bzip2 => Self::Bzip2(bzip2::bufread::BzDecoder::new(input)),
            Compression::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(input)?.single_frame();
                decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
                Self::Zstd(decoder)
            }
        })
    }

    fn decoder(&mut self) -> &mut dyn Read {
        match self {
            Self::Gzip(decoder) => decoder,
            Self::Xz(decoder) => decoder,
            Self::Bzip2(decoder) => decoder,
            Self::Zstd(decoder) => decoder,
        }
    }

    fn into_rest(self) -> Input {
        match self {
            Self::Gzip(decoder) => decoder.into_inner(),
            Self::Xz(decoder) => decoder.into_inner(),
            Self::Bzip2(decoder) => decoder.into_inner(),
            Self::Zstd(decoder) => decoder.finish(),
        }
    }
}

impl Decompressor {
    pub fn new(compression: Compression, stream: Box<dyn Read + Send>, outer: &str) -> io::Result<Self> {
        let input = BufReader::with_capacity(kelpie_client::CHUNK_SIZE, stream);
        let raw_flag = format!("`--format raw{outer}`");
        Ok(Self { compression, member: Some(Member::begin(compression, input)?), raw_flag })
    }
}

impl Read for Decompressor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (name, raw_flag) = (self.compression.name(), &self.raw_flag);
        while let Some(member) = &mut self.member {
            let length = member.decoder().read(buffer).map_err(|error| {
                let advice = format!("If it is a raw disk that only begins like that, give {raw_flag}");
                io::Error::new(error.kind(), format!("it can't be unpacked as {name}: {error}. {advice}"))
            })?;
            if length > 0 || buffer.is_empty() {
                return Ok(length);
            }
            let mut rest = self.member.take().expect("it has just been read").into_rest();
            // No member begins with a zero. Anything else may be a damaged one, and so is never passed over.
            if rest.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
                self.member = Some(Member::begin(self.compression, rest)?);
            } else {
                io::copy(&mut OnlyZeros { rest, raw_flag }, &mut io::sink())?;
            }
        }
        Ok(0)
    }
}

/// Data after zeros may be the members that follow a zeroed one, so it is never left out.
struct OnlyZeros<'a> {
    rest: Input,
    raw_flag: &'a str,
}

impl Read for OnlyZeros<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.rest.read(buffer)?;
        if buffer[..length].iter().all(|&byte| byte == 0) {
            return Ok(length);
        }
        Err(io::Error::other(format!(
            "other data follows its compressed data, so it is damaged, or is a raw disk, for which give {}",
            self.raw_flag
        )))
    }
}
