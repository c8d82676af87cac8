use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use lanternfold_front::FrontSettings;
use lanternfold_node::settings::{NodeKeys, NodeSettings, port_of, read_toml, write_toml};
use lanternfold_node::{bad_input, require};
use lanternfold_operations::invited;
use lanternfold_operations::operator::{self, Card};
use lanternfold_operations::tenant::Invitation;
use lanternfold_protocol::trust::{PublicKey, Role, SigningKey, Web};
use lanternfold_testbed::local::EtcdSettings;

use crate::session::online;

#[derive(clap::Subcommand)]
pub enum Node {
    /// Make a node's keys and settings, and the card to send to the tenant
    Init(Box<Init>),
    /// Take the roster that the tenant sent back
    Join {
        /// The node's folder
        dir: PathBuf,
        roster: PathBuf,
        /// Found a new library. A node that joins a running one goes without
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
    },
    /// Wait until a node of this machine is ready
    Wait {
        /// The node's folder
        dir: PathBuf,
        /// How long at most, such as 30s or 2h
        #[arg(long = "for", default_value = "10min", value_parser = humantime::parse_duration, value_name = "TIME")]
        patience: Duration,
    },
    /// Delete a stopped server's data, unless the library needs it. Its keys stay
    Discard {
        /// The node's folder
        dir: PathBuf,
        /// Delete this copy beside the data instead, such as data.before. The server may be running
        #[arg(long, value_name = "NAME")]
        copy: Option<String>,
        /// For a server that has left the roster: the folder of a node in service, in whose name the others are asked
        #[arg(long, value_name = "DIR")]
        ask: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("duty").required(true))]
pub struct Init {
    /// A new folder for the node
    dir: PathBuf,
    /// Be the server that the tenant invited you to run. The file names the library, your share and you
    #[arg(long, group = "duty", conflicts_with_all = ["library", "operator", "etcd", "web"], value_name = "FILE")]
    invitation: Option<PathBuf>,
    /// Go on to serve, in the foreground. The server first waits for its roster at the desk that the invitation names
    #[arg(long, requires = "invitation")]
    serve: bool,
    /// Be a server of the share that the tenant gave you
    #[arg(long, group = "duty", value_name = "N")]
    share: Option<usize>,
    /// How many shares the library has, if the tenant changed that
    #[arg(long, default_value_t = lanternfold_scheme::Settings::default().servers, value_name = "N")]
    shares: usize,
    /// Be a relay
    #[arg(long, group = "duty")]
    relay: bool,
    /// Be a librarian
    #[arg(long, group = "duty")]
    librarian: bool,
    /// The key that the tenant told you
    #[arg(long, required_unless_present = "invitation", value_name = "KEY")]
    library: Option<PublicKey>,
    /// Who you are
    #[arg(long, required_unless_present = "invitation", value_name = "NAME")]
    operator: Option<String>,
    /// How to reach you when your server is down, such as a telephone number. `doctor` shows it to everyone in the library
    #[arg(long, conflicts_with_all = ["relay", "librarian"], value_name = "TEXT")]
    contact: Option<String>,
    /// Where the others reach this node
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// [default: the address's port, on every IPv4 interface]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Serve /metrics, /health and /ready here, to anyone who can reach it
    #[arg(long, value_name = "IP:PORT")]
    monitor: Option<SocketAddr>,
    /// Keep a librarian's register in etcd, at these members' client URLs [default: in a file]
    #[arg(long, conflicts_with_all = ["relay", "share"], value_delimiter = ',', value_name = "URL,...")]
    etcd: Option<Vec<String>>,
    /// Where pages reach this relay or librarian, such as https://relay.example.org
    #[arg(long, conflicts_with = "share", requires = "certificate", value_name = "URL", help_heading = "For pages")]
    #[arg(value_parser = |url: &str| Web::origin(url, false).ok_or("it must be like https://relay.example.org"))]
    web: Option<String>,
    /// [default: that address's port, on every IPv4 interface]
    #[arg(long, requires = "web", value_name = "IP:PORT", help_heading = "For pages")]
    web_listen: Option<SocketAddr>,
    /// That address's certificate and chain, in PEM. It is read again when it is renewed
    #[arg(long, requires_all = ["web", "certificate_key"], value_name = "FILE", help_heading = "For pages")]
    certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, requires = "certificate", value_name = "FILE", help_heading = "For pages")]
    certificate_key: Option<PathBuf>,
}

impl Node {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Init(init) => init.run()?,
            Self::Join { dir, roster, genesis } => {
                let role = online(operator::join(&NodeSettings::load(&dir)?, &roster, genesis.as_deref()))??;
                println!("This {role} can start: lanternfold serve {}", dir.display());
            }
            Self::Wait { dir, patience } => {
                let status = online(operator::until_ready(&NodeSettings::load(&dir)?, patience))??;
                println!("{} is ready, with roster {}.", dir.display(), status.roster);
            }
            Self::Discard { dir, copy, ask } => {
                let (settings, asker) = (NodeSettings::load(&dir)?, NodeSettings::load(ask.as_ref().unwrap_or(&dir))?);
                let left = online(operator::discard(&settings, copy.as_deref(), &asker))??;
                println!("Deleted. The other servers hold the documents.");
                if let Some(folder) = left {
                    println!("{} stays, with anything in it that is not this server's.", folder.display());
                }
            }
        }
        Ok(())
    }
}

impl Init {
    fn run(mut self) -> Result<()> {
        let invitation: Option<Invitation> = self.invitation.as_deref().map(read_toml).transpose()?;
        if let Some(Invitation { library, share, operator, .. }) = &invitation {
            (self.library, self.operator) = (Some(*library), Some(operator.clone()));
            (self.share, self.shares) = (Some(*share), usize::MAX);
        }
        let has_desk = invitation.as_ref().is_some_and(|invitation| invitation.desk.is_some());
        require!(has_desk || !self.serve, "this invitation names no desk, so leave --serve out and send the card");
        let (library, name) = self.library.zip(self.operator).expect("the command line requires both");
        let port = port_of(&self.address).ok_or_else(|| bad_input!("--address takes HOST:PORT"))?;
        let role = match self.share {
            Some(share) => {
                let last = self.shares.saturating_sub(1);
                require!(share < self.shares, "there is no share {share}: they are numbered from 0 to {last}");
                Role::Server
            }
            None if self.relay => Role::Relay,
            None => Role::Librarian,
        };
        let mut front = self.web.as_ref().map(|web| {
            let listen = self.web_listen.unwrap_or((Ipv4Addr::UNSPECIFIED, port_of(web).unwrap_or(443)).into());
            FrontSettings {
                certificate: self.certificate,
                certificate_key: self.certificate_key,
                ..FrontSettings::plain(listen)
            }
        });
        for path in front.iter_mut().flat_map(FrontSettings::paths) {
            *path = std::path::absolute(&*path)?;
        }
        let settings = NodeSettings {
            web: front,
            monitor: self.monitor,
            etcd: self.etcd.map(|endpoints| EtcdSettings { endpoints, ..EtcdSettings::default() }),
            ..NodeSettings::new(library, self.listen.unwrap_or((Ipv4Addr::UNSPECIFIED, port).into()))
        };
        let keys = NodeKeys { signing: SigningKey::generate() };
        let mut card = Card {
            role,
            operator: name,
            contact: self.contact,
            address: self.address,
            key: keys.signing.public(),
            share: self.share,
            web: self.web,
            own_register: role == Role::Librarian && settings.etcd.is_none(),
            proof: None,
        };
        if let Some(invitation) = &invitation {
            card = invitation.sign(card);
        }
        operator::create(&self.dir, &keys, &settings, &card)?;
        let Some(invitation) = invitation.filter(|_| has_desk) else {
            println!(
                "Send {} to the tenant. Its key begins {:.12}.",
                self.dir.join(operator::CARD).display(),
                card.key
            );
            return Ok(());
        };
        write_toml(&self.dir.join(invited::FILE), &invitation)?;
        if self.serve {
            return crate::serve::serve(&self.dir);
        }
        println!("This server can start, and will fetch its roster: lanternfold serve {}", self.dir.display());
        Ok(())
    }
}
