//! Parsers and formatters for the values that users type.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytesize::ByteSize;
use unicode_normalization::UnicodeNormalization;

const MAX_DURATION_DIGITS: usize = 18;
const MAX_LABEL_BYTES: usize = 64;
const MIN_QUOTA_BYTES: u64 = 16 << 20;

/// Parses `256MiB`, `256 mb` or `4T`. `MB` is decimal; a bare `M` is binary, as in `qemu-img`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let mut normalized = text.trim().to_ascii_lowercase();
    if normalized.ends_with(['k', 'm', 'g', 't', 'p']) {
        normalized.push_str("ib");
    }
    match normalized.parse::<ByteSize>() {
        Ok(ByteSize(0)) if normalized.contains(|digit| ('1'..='9').contains(&digit)) => {
            Err("a size other than 0 must be at least 1 byte; add a unit, as in 0.5GiB".into())
        }
        Ok(ByteSize(size_bytes)) if i64::try_from(size_bytes).is_ok() => Ok(size_bytes),
        Ok(_) => Err("a size must be below 8 EiB".into()),
        Err(_) => Err("expected a size such as 256MiB, 1.5G, 500 MB or 4096".into()),
    }
}

pub fn parse_quota(text: &str) -> Result<u64, String> {
    let quota_bytes = parse_size(text)?;
    if quota_bytes < MIN_QUOTA_BYTES {
        return Err(format!("a quota must be at least {}", format_size(MIN_QUOTA_BYTES)));
    }
    Ok(quota_bytes)
}

pub fn parse_count(text: &str) -> Result<u64, String> {
    text.trim().parse().map_err(|_| "expected a whole number such as 5000".into())
}

pub fn format_size(size_bytes: u64) -> String {
    ByteSize(size_bytes).display().iec().to_string()
}

/// Parses `90%` or `0.9`.
pub fn parse_fraction(text: &str) -> Result<f64, String> {
    // An exponent gives the nearest binary value, which a division by 100 does not.
    let number = match text.trim().strip_suffix('%') {
        Some(percentage) => format!("{}e-2", percentage.trim()),
        None => text.trim().to_owned(),
    };
    (number.parse().ok().filter(|fraction| (0.0..=1.0).contains(fraction)))
        .ok_or_else(|| "expected a percentage such as 90%, or a fraction such as 0.9".into())
}

pub fn format_fraction(fraction: f64) -> String {
    format!("{}%", (fraction * 1e4).round() / 1e2)
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // The parser panics if nanoseconds carry into `u64::MAX` seconds.
    if text.chars().filter(char::is_ascii_digit).count() > MAX_DURATION_DIGITS {
        return Err(format!("a duration can have at most {MAX_DURATION_DIGITS} digits"));
    }
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err(
            "the unit M can mean months or minutes; write month or min, as in 1month".into()
        );
    }
    humantime::parse_duration(&text.trim().to_lowercase())
        .map_err(|_| "expected a duration with a unit, such as 30s, 5min or 2h".into())
}

/// Formats an exact duration without an ambiguous unit, such as `1h 30min`.
pub fn format_duration(duration: Duration) -> String {
    let text = humantime::format_duration(duration).to_string();
    let parts =
        text.split(' ').map(|it| if it.ends_with('m') { format!("{it}in") } else { it.into() });
    parts.collect::<Vec<_>>().join(" ")
}

pub fn convert_to_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Formats an estimate in its two largest units, such as `3h 20m`.
pub fn format_estimate(seconds: u64) -> String {
    let text = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    text.split(' ').take(2).collect::<Vec<_>>().join(" ")
}

pub fn parse_switch(text: &str) -> Result<bool, String> {
    match text.trim().to_lowercase().as_str() {
        "true" | "on" | "yes" | "1" => Ok(true),
        "false" | "off" | "no" | "0" => Ok(false),
        _ => Err("expected true or false".into()),
    }
}

/// Removes the white space around a name that the controllers validate or look up.
pub fn parse_name(text: &str) -> Result<String, String> {
    Some(text.trim().to_owned()).filter(|name| !name.is_empty()).ok_or("expected a name".into())
}

/// An argument of the form `NAME@SNAPSHOT`.
#[derive(Clone)]
pub struct SnapshotName {
    pub volume: String,
    pub snapshot: String,
}

impl SnapshotName {
    pub fn get_parts(&self) -> (&str, &str) {
        (&self.volume, &self.snapshot)
    }
}

impl FromStr for SnapshotName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('@').map(|names| (parse_name(names.0), parse_name(names.1))) {
            Some((Ok(volume), Ok(snapshot))) => Ok(Self { volume, snapshot }),
            _ => Err("expected NAME@SNAPSHOT, such as golden@v1"),
        }
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", format!("{}@{}", self.volume, self.snapshot))
    }
}

/// Parses the name of a process, host or rack. The result is safe as a file name.
pub fn parse_label(text: &str) -> Result<String, String> {
    // Two encodings of one rack name must not count as two failure domains.
    let label: String = text.trim().nfkc().collect();
    let is_valid = label.len() <= MAX_LABEL_BYTES
        && label.starts_with(|character: char| character.is_alphanumeric())
        && label.chars().all(|character| character.is_alphanumeric() || " -_.".contains(character));
    if !is_valid {
        return Err(format!(
            "expected up to {MAX_LABEL_BYTES} letters, digits, spaces, '-', '_' or '.', starting \
             with a letter or digit"
        ));
    }
    Ok(label)
}

/// Checks the form `host:port`, without resolving the host.
pub fn parse_address(text: &str) -> Result<String, String> {
    match text.trim().rsplit_once(':') {
        Some((host, port))
            if !host.is_empty()
                && !host
                    .contains(|character: char| character.is_whitespace() || character == '/')
                && port.parse::<u16>().is_ok() =>
        {
            Ok(text.trim().into())
        }
        _ => Err("expected HOST:PORT, such as 10.0.0.5:7100".into()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::{
        format_duration, parse_address, parse_count, parse_duration, parse_fraction, parse_label,
        parse_size,
    };

    #[test]
    fn parses_count_within_white_space() {
        assert_eq!(parse_count(" 5000\r"), Ok(5000));
        assert!(["", "-1", "5 000", "1.5"].iter().all(|text| parse_count(text).is_err()));
    }

    #[test]
    fn parses_sizes_in_all_spellings() {
        for (text, expected_bytes) in [
            ("256MiB", 256 << 20),
            (" 256 mib\r\n", 256 << 20),
            ("256m", 256 << 20),
            ("256 mb", 256_000_000),
            ("4T", 4 << 40),
            ("1.5 G", 3 << 29),
            ("2Gi", 2 << 30),
            ("512B", 512),
            ("4096", 4096),
        ] {
            assert_eq!(parse_size(text), Ok(expected_bytes), "text={text:?}");
        }
    }

    #[test]
    fn rejects_malformed_and_overflowing_sizes() {
        for text in ["", "G", "-1G", "1,5G", "1 2G", "12 parsecs", "99999999999T", "nan", "1e9"] {
            assert!(parse_size(text).is_err(), "text={text:?}");
        }
    }

    #[test]
    fn parses_percentage_and_fraction_to_same_value() {
        assert_eq!(parse_fraction("85.7 %"), Ok(0.857));
        assert_eq!(parse_fraction("0.857"), Ok(0.857));
        for text in ["90", "101%", "-1%", "NaN", "%"] {
            assert!(parse_fraction(text).is_err(), "text={text:?}");
        }
    }

    #[test]
    fn requires_unit_in_duration() {
        assert_eq!(parse_duration(" 10 S"), Ok(Duration::from_secs(10)));
        assert!(parse_duration("10").is_err());
    }

    #[test]
    fn rejects_unit_that_can_mean_months_or_minutes() {
        for text in ["1M", " 6 M\r\n", "1y6M", "1M 2d", "1.5M", "1H30M"] {
            let error = parse_duration(text).expect_err(text);
            assert!(error.contains("months or minutes"), "text={text:?} error={error}");
        }
        for (text, expected_seconds) in [("1MIN", 60), ("1m", 60), ("1 Month", 2_630_016)] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(expected_seconds)));
        }
    }

    #[test]
    fn formats_duration_that_parses_to_same_value() {
        for text in ["1min", "1h 30min 5s 2ms", "1month 7days"] {
            assert_eq!(format_duration(parse_duration(text).unwrap()), text);
        }
    }

    #[test]
    fn rejects_labels_that_are_unsafe_as_file_names() {
        assert_eq!(parse_label(" Row 2.a "), Ok("Row 2.a".into()));
        for text in ["", "..", "a/b", "-a", "a\nb"] {
            assert!(parse_label(text).is_err(), "text={text:?}");
        }
    }

    #[test]
    fn normalizes_combining_marks_and_nonbreaking_spaces_in_labels() {
        assert_eq!(parse_label("Zu\u{308}rich\u{a0}1"), Ok("Z\u{fc}rich 1".into()));
    }

    #[test]
    fn requires_host_and_port_in_address() {
        assert_eq!(parse_address("[::1]:7100"), Ok("[::1]:7100".into()));
        for text in ["host", ":1", "host:70000", "tcp://host:1"] {
            assert!(parse_address(text).is_err(), "text={text:?}");
        }
    }
}
