//! The one binary encoding of everything that is signed, hashed, stored or sent.

use std::cell::RefCell;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Some bytes are not what they should be an encoding of.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are damaged, or in a format that this version does not know")]
pub struct Malformed;

/// The format of what a whole library shares: its roster, its register and its catalog, which readers store too. Raise it
/// with any change that the version before could not read. [`Versions`](crate::Versions) has what can change node by node.
pub const FORMAT: u8 = 4;

/// Stored data that is intact, but is in this other format. Whoever meets it must stop and change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is in format {0}, and this version of Lanternfold reads only format {FORMAT}; nothing was changed. \
     {advice}",
    advice = if *.0 > FORMAT { "Run the later version that wrote it" } else { MOVING }
)]
pub struct OtherFormat(pub u8);

const MOVING: &str = "Run the earlier version that wrote it, or migrate the library as docs/migrating.md says. Once that is \
    done, a profile needs only the new roster: `lanternfold profile update PROFILE ROSTER`";

impl From<OtherFormat> for std::io::Error {
    fn from(other: OtherFormat) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, other)
    }
}

/// The bytes of `value`.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_after(Vec::new(), value)
}

/// Appends the encoding to `prefix`, growing it once.
pub fn encode_after(mut prefix: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    prefix.reserve_exact(size.expect("our types always encode"));
    postcard::to_io(value, prefix).expect("our types always encode")
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Malformed),
    }
}

thread_local! {
    /// The message that [`decode_sharing`] is decoding. Serde has no way to hand it to a field.
    static MESSAGE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// As [`decode`], but fields marked [`shared`] point into `message` rather than copy from it.
pub fn decode_sharing<T: DeserializeOwned>(message: &Bytes) -> Result<T, Malformed> {
    let outer = MESSAGE.replace(message.clone());
    let value = decode(message);
    MESSAGE.set(outer);
    value
}

/// Serde for bytes that are the bulk of their message. They keep all of the message in memory for as long as they
/// live, so this is not for anything that is cached.
pub fn shared<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    if from.is_human_readable() {
        return Bytes::deserialize(from);
    }
    let field = <&[u8]>::deserialize(from)?;
    MESSAGE.with_borrow(|message| match message.as_ptr_range().contains(&field.as_ptr()) {
        true => Ok(message.slice_ref(field)),
        false => Ok(Bytes::copy_from_slice(field)),
    })
}

/// Serde for a list of [`at_most`] `N` strings of [`shared`] bytes.
pub fn shared_list<'de, const N: usize, D: Deserializer<'de>>(from: D) -> Result<Vec<Bytes>, D::Error> {
    #[derive(Deserialize)]
    struct Item(#[serde(deserialize_with = "shared")] Bytes);

    Ok(at_most::<N, Item, D>(from)?.into_iter().map(|Item(bytes)| bytes).collect())
}

/// Decodes the value that `bytes` begin with.
pub fn decode_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

/// Serde for a list of up to `N` items. An empty item takes one byte to send and dozens to hold, so a limit on a
/// message's length alone would let its sender take far more memory than that.
pub fn at_most<'de, const N: usize, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Vec<T>, D::Error> {
    struct List<T, const N: usize>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>, const N: usize> Visitor<'de> for List<T, N> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "a list of at most {N} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::new();
            while let Some(item) = items.next_element()? {
                if list.len() == N {
                    return Err(A::Error::invalid_length(N + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    from.deserialize_seq(List::<T, N>(PhantomData))
}

/// Serde for the last field of a signed statement, which takes no bytes at all while it has its default.
#[allow(missing_docs, reason = "they are as serde wants them")]
pub mod trailing {
    use super::*;

    const MARK: u8 = 1;

    pub fn is_absent<T: Default + PartialEq>(value: &T) -> bool {
        *value == T::default()
    }

    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        (MARK, value).serialize(serializer)
    }

    pub fn deserialize<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        struct Marked<T>(PhantomData<T>);

        impl<'de, T: Default + Deserialize<'de>> Visitor<'de> for Marked<T> {
            type Value = T;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.write_str("the end, or a mark and a value")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
                // Reading one byte can fail only at the end.
                let Ok(mark) = parts.next_element::<u8>() else { return Ok(T::default()) };
                parts.next_element()?.filter(|_| mark == Some(MARK)).ok_or_else(|| A::Error::custom("no such mark"))
            }
        }

        from.deserialize_tuple(2, Marked(PhantomData))
    }
}

/// Serde for 32 bytes: hexadecimal in files that people read, and as they are elsewhere.
pub(crate) mod hexadecimal {
    use super::*;

    pub fn serialize<S: Serializer>(bytes: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::encode(bytes).serialize(serializer)
        } else {
            bytes.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        if deserializer.is_human_readable() {
            parse(&String::deserialize(deserializer)?).map_err(|_| D::Error::custom("expected 64 hexadecimal digits"))
        } else {
            Deserialize::deserialize(deserializer)
        }
    }

    pub fn parse(text: &str) -> Result<[u8; 32], Malformed> {
        hex::FromHex::from_hex(text).map_err(|_| Malformed)
    }
}

/// Serde for a binary value as one line of base64 inside a text file.
pub mod armored {
    use base64::Engine;
    use base64::engine::general_purpose::STANDARD;

    use super::*;

    /// Writes the value's encoding as Base64.
    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        STANDARD.encode(encode(value)).serialize(serializer)
    }

    /// Reads what [`serialize`] wrote.
    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(deserializer: D) -> Result<T, D::Error> {
        let bytes = STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        decode(&bytes).map_err(D::Error::custom)
    }
}

/// Prints and parses a wrapper of 32 public bytes as hexadecimal.
macro_rules! shown_as_hexadecimal {
    ($name:ident) => {
        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::trust::encoding::Malformed;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                $crate::trust::encoding::hexadecimal::parse(text).map(Self)
            }
        }
    };
}
pub(crate) use shown_as_hexadecimal;
