//! A history as JSON lines: its header, what it holds, and last its costs, which show that it is whole.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};

use serde::{Deserialize, Serialize};

use crate::{Costs, Digest, Fault, Header, History, Long, Operation};

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<'a> {
    #[serde(rename = "history_v2")]
    Header(Cow<'a, Header>),
    Generated(Cow<'a, str>, Digest),
    Long(Cow<'a, str>, Long),
    Operation(Cow<'a, Operation>),
    Fault(Cow<'a, Fault>),
    Costs(Cow<'a, Costs>),
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("line {line} is not part of a history that this version reads: {cause}")]
    Malformed { line: usize, cause: serde_json::Error },
    #[error("this is not one whole history; pass each file just as `run --history` wrote it")]
    Incomplete,
}

impl History {
    pub fn write(&self, mut out: impl Write) -> io::Result<()> {
        let lines = [Line::Header(Cow::Borrowed(&self.header))]
            .into_iter()
            .chain(self.generated.iter().map(|(name, digest)| Line::Generated(name.into(), *digest)))
            .chain(self.long.iter().map(|(name, long)| Line::Long(name.into(), *long)))
            .chain(self.operations.iter().map(Cow::Borrowed).map(Line::Operation))
            .chain(self.faults.iter().map(Cow::Borrowed).map(Line::Fault))
            .chain([Line::Costs(Cow::Borrowed(&self.costs))]);
        for line in lines {
            serde_json::to_writer(&mut out, &line)?;
            out.write_all(b"\n")?;
        }
        out.flush()
    }

    pub fn read(input: impl BufRead) -> Result<Self, ReadError> {
        let mut lines = input.lines().zip(1..).map(|(text, line)| {
            serde_json::from_str::<Line>(&text?).map_err(|cause| ReadError::Malformed { line, cause })
        });
        let Some(Line::Header(header)) = lines.next().transpose()? else { return Err(ReadError::Incomplete) };
        let (mut generated, mut long) = (BTreeMap::new(), BTreeMap::new());
        let (mut operations, mut faults) = (Vec::new(), Vec::new());
        let costs = loop {
            match lines.next().transpose()? {
                Some(Line::Generated(name, digest)) => _ = generated.insert(name.into_owned(), digest),
                Some(Line::Long(name, how)) => _ = long.insert(name.into_owned(), how),
                Some(Line::Operation(operation)) => operations.push(operation.into_owned()),
                Some(Line::Fault(fault)) => faults.push(fault.into_owned()),
                Some(Line::Costs(costs)) if lines.next().is_none() => break costs.into_owned(),
                _ => return Err(ReadError::Incomplete),
            }
        };
        Ok(Self { header: header.into_owned(), generated, long, operations, faults, costs })
    }
}
