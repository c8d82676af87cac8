use anyhow::Result;
use lanternfold_operations::tenant::{Membership, People, Tenant};
use lanternfold_protocol::keyring::Right;

#[derive(clap::Subcommand)]
pub enum CollectionAction {
    /// Make collections, with no members yet
    Create {
        #[arg(required = true, value_delimiter = ',', value_name = "NAME")]
        names: Vec<String>,
    },
    /// Show each collection and its members
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Let people read a collection, all that it already holds included
    Add {
        #[command(flatten)]
        members: Members,
        /// Also let them put and delete there, if they are writers. Without it, any who could may only read from now on
        #[arg(long)]
        write: bool,
    },
    /// Take people out of a collection, and seal its documents afresh under keys that they do not get
    Remove(Members),
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("people").required(true).multiple(true)))]
pub struct Members {
    /// One collection, or several with commas between them
    #[arg(value_name = "COLLECTION")]
    collections: String,
    /// Whoever has a credential, as for `revoke`
    #[arg(group = "people", value_name = "HOLDER|KEY")]
    holders: Vec<String>,
    /// Everyone who signs in with this among their groups
    #[arg(long, group = "people")]
    group: Vec<String>,
    /// The person to whom the sign-in provider gives this subject (`sub`)
    #[arg(long, group = "people")]
    subject: Vec<String>,
}

impl CollectionAction {
    /// Returns whether it has signed a roster.
    pub fn run(self, tenant: &Tenant) -> Result<bool> {
        match self {
            Self::List { json } => return list(tenant, json).map(|()| false),
            Self::Create { names } => tenant.create_collections(&names)?,
            Self::Add { members, write } => {
                let (collections, people) = members.into_parts();
                tenant.add_members(&collections, &people, if write { Right::Write } else { Right::Read })?
            }
            Self::Remove(members) => {
                let (collections, people) = members.into_parts();
                tenant.remove_members(&collections, &people)?
            }
        }
        Ok(true)
    }
}

impl Members {
    fn into_parts(self) -> (Vec<String>, People) {
        let Self { collections, holders, group: groups, subject: subjects } = self;
        (collections.split(',').map(Into::into).collect(), People { holders, groups, subjects })
    }
}

fn list(tenant: &Tenant, json: bool) -> Result<()> {
    use std::io::Write;
    let (collections, mut out) = (tenant.collections()?, std::io::stdout().lock());
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string(&collections)?)?);
    }
    for collection in collections {
        writeln!(out, "{}", collection.name)?;
        for Membership { kind, name, right } in collection.members {
            writeln!(out, "  {} {kind} {name:?}", if right == Right::Write { "write" } else { "read " })?;
        }
    }
    Ok(())
}
