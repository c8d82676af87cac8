//! One JSON record. Only the fields that are used are built, since a value takes many times its length in memory.

use std::collections::BTreeMap;
use std::fmt;
use std::str::Split;

use serde::Deserializer as _;
use serde::de::{Error as _, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;
use serde_json::{Deserializer, Value};

use super::layout::{Layout, Use, is_same};
use super::{Fault, RecordError};
use crate::details::table::Entry;

/// Of all that is used of a record apart from its texts. A name and its details have under 3 KB.
const MOST_OTHER_BYTES: usize = 1 << 20;

/// The record at the start of `input`, and its length.
pub fn read(input: &[u8], layout: &Layout) -> Result<(Result<Entry, RecordError>, usize), Fault> {
    let entry =
        |record: &[u8]| Deserializer::from_slice(record).deserialize_map(UsedFields(layout)).map_err(RecordError::Json);
    let mut values = Deserializer::from_slice(input).into_iter::<IgnoredAny>();
    match values.next() {
        Some(Ok(_)) => {
            let length = values.byte_offset();
            Ok((entry(&input[..length]), length))
        }
        Some(Err(why)) if !why.is_eof() => {
            let (record, length) = by_its_brackets(input)?.ok_or(RecordError::Json(why))?;
            Ok((entry(&record), length))
        }
        _ => Err(Fault::Incomplete),
    }
}

/// An object that is no sound JSON, and its length, if its quotes and brackets pair up. It has `null` for the `NaN` that
/// Python writes for an empty cell.
fn by_its_brackets(input: &[u8]) -> Result<Option<(Vec<u8>, usize)>, Fault> {
    let (mut record, mut open, mut last, mut is_quoted, mut is_escaped) = (Vec::new(), Vec::new(), 0, false, false);
    for (at, &byte) in input.iter().enumerate() {
        record.push(byte);
        match byte {
            _ if at == 0 && byte != b'{' => return Ok(None),
            b'\r' | b'\n' if is_quoted => return Ok(None),
            _ if std::mem::take(&mut is_escaped) => {}
            b'\\' => is_escaped = true,
            b'"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            b'{' | b'[' if open.last() == Some(&b'}') && last != b':' => return Ok(None),
            b'{' => open.push(b'}'),
            b'[' => open.push(b']'),
            b'}' | b']' if open.pop() != Some(byte) => return Ok(None),
            b'}' if open.is_empty() => return Ok(Some((record, at + 1))),
            _ if record.ends_with(b"NaN") => _ = record.splice(record.len() - 3.., *b"null"),
            _ => {}
        }
        last = if byte.is_ascii_whitespace() { last } else { byte };
    }
    Err(Fault::Incomplete)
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
            if used == Use::None && self.0.within(&key).next().is_none() {
                fields.next_value::<IgnoredAny>()?;
                continue;
            }
            let written = fields.next_value::<&RawValue>()?.get();
            let wrong = |why| Err(A::Error::custom(format_args!("`{}` {why}", key.escape_debug())));
            for (field, way) in self.0.within(&key) {
                let mut texts = Vec::new();
                gather(written, way.split('.'), &mut texts)
                    .map_err(|why| A::Error::custom(format_args!("`{field}`: {why}")))?;
                if !texts.is_empty() && entry.insert(field.into(), texts.join("\n\n").into()).is_some() {
                    return wrong("stands twice");
                }
            }
            if used == Use::None {
                continue;
            }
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
        // The Caselaw Access Project's `name` is a title, which cases share.
        if entry.contains_key("id") && entry.keys().any(|key| key.starts_with("casebody.")) {
            entry.remove("name");
        }
        Ok(entry)
    }
}

/// Adds the texts that the rest of a `way` leads to from a value. In a list it leads on from each item.
fn gather(written: &str, way: Split<char>, texts: &mut Vec<String>) -> serde_json::Result<()> {
    let items: Vec<&RawValue> =
        if written.starts_with('[') { serde_json::from_str(written)? } else { vec![serde_json::from_str(written)?] };
    for item in items.into_iter().map(RawValue::get) {
        let mut way = way.clone();
        match (way.next(), item.as_bytes()) {
            (Some(step), [b'{', ..]) => {
                let fields: BTreeMap<String, &RawValue> = serde_json::from_str(item)?;
                let found = fields.get(step).or_else(|| Some(fields.iter().find(|(key, _)| is_same(key, step))?.1));
                found.map_or(Ok(()), |value| gather(value.get(), way, texts))?;
            }
            (None, [b'"', ..]) => texts.extend(Some(serde_json::from_str::<String>(item)?).filter(|it| !it.is_empty())),
            (None, [b'-' | b'0'..=b'9', ..]) => texts.push(item.into()),
            (_, [b'[' | b'{', ..]) => return Err(serde_json::Error::custom("it is a list or an object, and no text")),
            _ => {}
        }
    }
    Ok(())
}
