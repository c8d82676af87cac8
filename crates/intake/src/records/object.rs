//! One JSON record. Only the fields that are used are built, since a value takes many times its length in memory.

use std::fmt;

use serde::Deserializer as _;
use serde::de::{Error as _, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Deserializer, Value};

use super::layout::{Layout, Use};
use super::{Fault, RecordError};
use crate::details::table::Entry;

/// Of all that is used of a record apart from its texts. A name and its details have under 3 KB.
const MOST_OTHER_BYTES: usize = 1 << 20;

/// The record at the start of `input`, and its length.
pub fn read(input: &[u8], layout: &Layout) -> Result<(Result<Entry, RecordError>, usize), Fault> {
    let mut values = Deserializer::from_slice(input).into_iter::<IgnoredAny>();
    match values.next() {
        Some(Ok(_)) => {
            let length = values.byte_offset();
            let entry = Deserializer::from_slice(&input[..length]).deserialize_map(UsedFields(layout));
            Ok((entry.map_err(RecordError::Json), length))
        }
        Some(Err(why)) if !why.is_eof() => Err(RecordError::Json(why).into()),
        _ => Err(Fault::Incomplete),
    }
}

struct UsedFields<'a>(&'a Layout);

impl<'de> Visitor<'de> for UsedFields<'_> {
    type Value = Entry;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Entry, A::Error> {
        let (mut entry, mut other_bytes) = (Entry::new(), 0);
        while let Some(key) = fields.next_key::<String>()? {
            let used = self.0.use_of(&key);
            if used == Use::None {
                fields.next_value::<IgnoredAny>()?;
                continue;
            }
            let written = fields.next_value::<&RawValue>()?.get();
            let wrong = |why| Err(A::Error::custom(format_args!("`{}` {why}", key.escape_debug())));
            other_bytes += key.len() + if used == Use::Text { 0 } else { written.len() };
            let value = match written.as_bytes() {
                _ if other_bytes > MOST_OTHER_BYTES => return wrong("is far too long"),
                _ if used != Use::Detail && entry.contains_key(&key) => return wrong("stands twice"),
                // It matters only that it is not empty, and only if no field before it has the text.
                [b'[' | b'{', _, _, ..] if used == Use::Text => Value::Array(vec![Value::Null]),
                // As it was written, whether or not a float holds that.
                [b'-' | b'0'..=b'9', ..] => Value::String(written.into()),
                _ => serde_json::from_str(written).map_err(A::Error::custom)?,
            };
            entry.insert(key, value);
        }
        Ok(entry)
    }
}
