//! Messages as JSON and back, so that tests in JavaScript can read and forge them without a decoder of their own.

use std::io::{Read, Write as _};

use anyhow::{Result, bail};
use lanternfold_protocol::Refusal;
use lanternfold_protocol::messages::{self, Call, Request};
use lanternfold_protocol::trust::encoding::{decode, encode};
use lanternfold_protocol::trust::{Roster, Signed, SigningKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Turns the standard input from one form into the other.
#[derive(clap::Args)]
pub struct Message {
    /// `Request`, `Refusal`, `Roster` for a signed one, or a request's name for its reply
    kind: String,
    /// From JSON, and not into it
    #[arg(long)]
    encode: bool,
    /// The secret key that signs a roster, in hexadecimal
    #[arg(long)]
    key: Option<String>,
}

impl Message {
    pub fn run(&self) -> Result<()> {
        let mut input = Vec::new();
        std::io::stdin().read_to_end(&mut input)?;
        macro_rules! replies {
            ($($call:ident)*) => {
                match &*self.kind {
                    "Request" => self.turn::<Request>(&input)?,
                    "Refusal" => self.turn::<Refusal>(&input)?,
                    "Roster" => self.turn_roster(&input)?,
                    $(stringify!($call) => self.turn::<<messages::$call as Call>::Reply>(&input)?,)*
                    other => bail!("add {other} to the list in {}", file!()),
                }
            };
        }
        let output = replies!(GetBlob GetManifests GetNews GetOutline GetProof GetStatus Pin Retrieve Write);
        Ok(std::io::stdout().write_all(&output)?)
    }

    fn turn<T: Serialize + DeserializeOwned>(&self, input: &[u8]) -> Result<Vec<u8>> {
        Ok(if self.encode {
            encode(&serde_json::from_slice::<T>(input)?)
        } else {
            serde_json::to_vec(&decode::<T>(input)?)?
        })
    }

    fn turn_roster(&self, input: &[u8]) -> Result<Vec<u8>> {
        let Some(key) = &self.key else {
            return Ok(serde_json::to_vec(&decode::<Signed<Roster>>(input)?.unchecked()?)?);
        };
        let key: SigningKey = serde_json::from_value(key.as_str().into())?;
        Ok(encode(&Signed::<Roster>::new(&serde_json::from_slice(input)?, &key)))
    }
}
