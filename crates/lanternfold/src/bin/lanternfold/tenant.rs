use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use lanternfold::deploy::settings::{write, write_toml};
use lanternfold::deploy::tenant::{Published, Tenant, Terms};
use lanternfold_protocol::trust::{PublicKey, Role, SigningKey, Web};

use crate::exit::Failure;
use crate::session::online;

#[derive(clap::Args)]
pub struct TenantArgs {
    /// The tenant's folder
    #[arg(long, global = true, env = "LANTERNFOLD_TENANT", default_value = "tenant", value_name = "DIR")]
    dir: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make the tenant's key and a description of the library, and print the key that names it
    Init {
        /// The library's name, as readers will see it
        name: String,
        /// Split every piece over this many cells. It cannot be changed later
        #[arg(long, default_value_t = 1, value_name = "S")]
        slices: usize,
    },
    /// Let writers store documents of up to 16 slots, from the next roster on. It cannot be undone
    AllowLongDocuments,
    /// Sign a roster from the description and the operators' cards, and show what it changes
    Sign,
    /// Put the signed roster in force on the running nodes
    Publish {
        /// The retired or replaced servers that cannot be reached will never run again
        #[arg(long)]
        gone: bool,
    },
    /// Give a person a credential
    Issue(Issue),
    /// Shut out a holder's credentials, or one key, at once
    Revoke {
        #[arg(value_name = "HOLDER|KEY")]
        who: String,
        /// It is instead the subject (`sub`) that the sign-in provider gives a person. This cannot be undone
        #[arg(long)]
        subject: bool,
    },
    /// Write the reader's page for this library, with the settings for nginx to host it
    Page {
        /// A new folder
        #[arg(value_name = "DIR")]
        output: PathBuf,
        /// Also let the page connect to this origin, as it must if the provider's token endpoint is not at its issuer's
        #[arg(long, value_name = "URL", value_parser = |url: &str| Web::origin(url, false).ok_or("it must be https"))]
        connect: Vec<String>,
    },
}

#[derive(clap::Args)]
struct Issue {
    holder: String,
    /// A writer may also put and delete, and an admin may also export
    #[arg(long, default_value = "reader", value_parser = person())]
    role: Role,
    /// The key that the holder made with `profile new`. Then a grant is written, which holds no secret
    /// [default: make a key, and write a whole profile]
    #[arg(long)]
    key: Option<PublicKey>,
    /// How long until it expires, such as 12h or 30days
    #[arg(long = "for", default_value = "1year", value_parser = humantime::parse_duration, value_name = "TIME")]
    lifetime: Duration,
    /// Retrievals a second, with bursts of five seconds' worth
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// A new file
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
}

fn person() -> impl TypedValueParser<Value = Role> {
    let role = |name: String| [Role::Writer, Role::Admin].into_iter().find(|role| role.to_string() == name);
    PossibleValuesParser::new(["reader", "writer", "admin"]).map(move |name| role(name).unwrap_or(Role::Reader))
}

impl TenantArgs {
    pub fn run(self) -> Result<()> {
        let tenant = || Tenant::open(&self.dir);
        match self.action {
            Action::Init { name, slices } => {
                println!("{}", Tenant::create(&self.dir, &name, slices)?.library());
                eprintln!(
                    "Tell the operators this key, and put their cards under {}.",
                    self.dir.join("cards").display()
                );
                Ok(())
            }
            Action::AllowLongDocuments => {
                tenant()?.allow_long_documents()?;
                println!("The next roster will allow long documents: `lanternfold tenant sign`, and then `publish`.");
                eprintln!("warning: servers can tell `get --long` from a plain `get`, though not what it was for");
                Ok(())
            }
            Action::Sign => sign(&tenant()?, &self.dir),
            Action::Publish { gone } => publish(&tenant()?, gone),
            Action::Issue(issue) => issue.run(&tenant()?),
            Action::Revoke { who, subject } => {
                let tenant = tenant()?;
                if subject { tenant.revoke_subject(&who) } else { tenant.revoke(&who) }?;
                publish(&tenant, false)
            }
            Action::Page { output, connect } => {
                let mut site = tenant()?.site()?;
                site.connect.extend(connect);
                site.write(&output)?;
                println!(
                    "Serve {} with nginx, and the settings in its folder _nginx. docs/web.md says how.",
                    output.display()
                );
                Ok(())
            }
        }
    }
}

fn sign(tenant: &Tenant, dir: &std::path::Path) -> Result<()> {
    let (roster, changes) = tenant.sign()?;
    for (operator, shares) in roster.operators_of_several_shares() {
        let limit = roster.scheme.colluders;
        eprintln!("warning: {operator} runs {shares} shares, and any {} together can tell what is read", limit + 1);
    }
    changes.iter().for_each(|change| println!("{change}"));
    let (version, file) = (roster.version, dir.join("roster"));
    print!("Roster {version} is in {}. ", file.display());
    match version {
        1 => println!("Send it to every operator, with {}.", dir.join("genesis").display()),
        _ if changes.is_empty() => println!("It changes nothing."),
        _ => println!("Send it to the operators of new nodes. Once those run, `lanternfold tenant publish`."),
    }
    Ok(())
}

fn publish(tenant: &Tenant, gone: bool) -> Result<()> {
    let Published { version, reached, unreached } = online(tenant.publish(gone))??;
    for (role, address) in &unreached {
        eprintln!("warning: the {role} at {address} was not reached; it will hear from its peers when it is back");
    }
    println!("Roster {version} is in force on {reached} of {} nodes.", reached + unreached.len());
    Ok(())
}

impl Issue {
    fn run(self, tenant: &Tenant) -> Result<()> {
        let Self { holder, role, key, lifetime, rate, output } = self;
        let shown = output.display();
        ensure!(!output.exists(), Failure::bad_input(format!("{shown} exists; name a new file")));
        let terms = Terms { holder: holder.clone(), role, lifetime, retrievals_per_second: rate };
        if let Some(key) = key {
            write_toml(&output, &tenant.issue(key, terms)?)?;
            println!("Send {shown} to {holder}, for `lanternfold profile accept`.");
        } else {
            let secret = SigningKey::generate();
            write(&output, tenant.issue(secret.public(), terms)?.into_profile(secret)?.to_toml().as_bytes())?;
            println!("{shown} holds a secret key. Hand it to {holder} in private, and keep no copy.");
        }
        Ok(())
    }
}
