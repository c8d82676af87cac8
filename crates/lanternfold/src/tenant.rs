use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use lanternfold_export::Export;
use lanternfold_node::settings::{create_folder, require_empty, write, write_toml};
use lanternfold_node::{bad_input, require};
use lanternfold_operations::tenant::{
    Desk, Enrolled, Occasion, Published, RecoveryPlan, Replaced, Tenant, Terms, Theft, ThisMachine, Undone,
};
use lanternfold_protocol::trust::{PublicKey, Role, SigningKey, Web};

use crate::collections::CollectionAction;
use crate::session::online;
use crate::terminal::bar;
use crate::{passphrase, reseal};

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
    /// Make the root key, the recovery keys and a description of the library, and print the key that names it
    Init {
        /// The library's name, as readers will see it
        name: String,
        #[arg(long, hide = true)]
        slices: Option<usize>,
        /// A new folder for the recovery keys, until you have handed them out [default: DIR-recovery]
        #[arg(long, value_name = "DIR")]
        recovery: Option<PathBuf>,
        #[command(flatten)]
        count: RecoveryCount,
    },
    /// Write an invitation for each operator, with which the card that it sends back proves whose it is
    Invite {
        /// A line for each: its share's number, and then its name
        list: PathBuf,
        /// A new folder
        #[arg(short, long, value_name = "DIR")]
        output: PathBuf,
        /// Where you will run `tenant desk`, so that cards and rosters need not travel by hand
        #[arg(long, value_name = "HOST:PORT")]
        desk: Option<String>,
    },
    /// Take the cards of invited servers, and hand each its roster and its shard once you have signed one. It runs until you stop it
    Desk {
        /// [default: the port that the invitations name, on every IPv4 interface]
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<SocketAddr>,
    },
    /// Check the cards of invited operators and file them, and say who has yet to answer
    Enrol {
        #[arg(value_name = "CARD")]
        cards: Vec<PathBuf>,
        #[arg(long, hide = true)]
        cell: Option<u32>,
    },
    /// Replace a root key that is lost or stolen. Nodes, and the credentials that this folder issued, go on working
    ReplaceRoot {
        /// The files of enough recovery keys
        #[arg(required = true, value_name = "FILE")]
        recovery: Vec<PathBuf>,
        // It takes the library back from a thief; there is no gain to measure. Off because it would undo the tenant's
        // own rosters if this folder is only old. Turn it on after a theft. See journal/decisions/replacing-the-root-key.md.
        /// Any roster that this folder did not publish is a thief's: undo it
        #[arg(long)]
        stolen: bool,
        // It gets past servers that a thief retired or silenced; there is no gain to measure. Off because it can lose
        // acknowledged uploads. Turn it on only when the command asks for it, and the newest backup of the folder is
        // in use. See journal/bugs/bug-05-old-backup.md.
        /// Even if such a roster replaced this folder's servers, or too few of its own reply, go back to them, and give up what they do not hold
        #[arg(long, requires = "stolen")]
        abandon_writes: bool,
        // It undoes a thief's revocations; there is no gain to measure. Off because nothing tells them from the tenant's own.
        // Turn it on only if you have revoked nobody since the backup. See journal/decisions/rosters-name-their-ancestors.md.
        /// Whoever such rosters revoked was revoked by the thief: let them in again. Without --stolen, this is said of the last theft
        #[arg(long)]
        readmit: bool,
        /// Replace the recovery keys too, and write the new ones into this new folder
        #[arg(long, value_name = "DIR")]
        new_recovery: Option<PathBuf>,
        #[command(flatten)]
        count: RecoveryCount,
    },
    /// Let readers fetch documents that are longer than a slot, from the next roster on. It cannot be undone
    AllowLongDocuments,
    /// Sign a roster from the description and the operators' cards, and show what it changes
    Sign {
        /// For the first roster: begin with all that this export holds, its log and its earlier versions too
        #[arg(long, value_name = "EXPORT")]
        from: Option<PathBuf>,
        // It lets a library begin days sooner. Off because each vacant share uses up one of the failures that the library
        // can take. Turn it on when the late operators are sure to come. See journal/decisions/the-desk.md.
        /// For the first roster: begin without the few operators who have not answered. Their shares count as down
        #[arg(long)]
        without_late: bool,
    },
    /// Put the signed roster in force on the running nodes
    Publish {
        // It lets a roster go out with 24 servers in place of 34; there is no gain to measure. Off because such
        // servers can serve stale documents if they do run again. Turn it on when their disks are lost for good. See
        // journal/decisions/operators-mistakes.md.
        /// The replaced servers that cannot be reached will never run again
        #[arg(long)]
        gone: bool,
        // It lets gone servers be replaced while a stripe is lost; there is no gain to measure. Off because it can give up
        // documents that they hold. Turn it on only when they cannot be brought back. See
        // journal/bugs/bug-475-no-way-to-retire-a-lost-cell.md.
        /// Even if the servers that stay cannot rebuild all that the gone ones held
        #[arg(long, requires = "gone")]
        accept_losses: bool,
    },
    /// Go on from the snapshot that most servers hold, and give up whatever newer disks held. Devices that saw more are told
    DeclareLoss,
    /// Give a person a credential
    Issue(Issue),
    /// In a library that was restored, write a grant for everybody whom the earlier one still let in, for `profile accept`
    Reissue {
        /// The tenant's folder of the earlier library. It takes no passphrase
        earlier: PathBuf,
        /// A new folder
        #[arg(short, long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Shut out a holder's credentials, or one key, at once
    Revoke {
        #[arg(value_name = "HOLDER|KEY")]
        who: String,
        /// It is instead the subject (`sub`) that the sign-in provider gives a person, or their Object ID (`oid`). This cannot be undone
        #[arg(long)]
        subject: bool,
    },
    /// Make collections, which only their members can read, and choose those members
    #[command(subcommand)]
    Collection(CollectionAction),
    /// Seal later writes under new keys, which people who have left at the sign-in provider, or whose credentials have expired, do not get
    TurnKeys,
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
struct RecoveryCount {
    /// How many new recovery keys to make
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=5), value_name = "N")]
    recovery_keys: u8,
    /// How many of them it will take to replace the root key
    #[arg(long, default_value_t = 2, value_name = "N")]
    threshold: u8,
}

impl RecoveryCount {
    fn in_folder(&self, folder: PathBuf) -> RecoveryPlan {
        RecoveryPlan { folder, keys: self.recovery_keys.into(), threshold: self.threshold.into() }
    }
}

#[derive(clap::Args)]
struct Issue {
    holder: String,
    /// A writer may also put and delete, and an admin may also export. An indexer is for `lanternfold index`, and a backup for `lanternfold backup` alone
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
    let role = |name: String| {
        [Role::Writer, Role::Admin, Role::Indexer, Role::Backup].into_iter().find(|role| role.to_string() == name)
    };
    PossibleValuesParser::new(["reader", "writer", "admin", "indexer", "backup"])
        .map(move |name| role(name).unwrap_or(Role::Reader))
}

const GROWING: &str = "a library has one server for each share, and grows by the workers that its operators add";

impl TenantArgs {
    pub fn run(self) -> Result<()> {
        let locked = || Tenant::open(&self.dir);
        let tenant = || {
            warn_of_recovery_keys(&usual_recovery_folder(&self.dir));
            locked()?.unlock(passphrase::existing)
        };
        match self.action {
            Action::Init { name, slices, recovery, count } => {
                require!(slices.is_none_or(|slices| slices == 1), "leave out --slices: {GROWING}");
                let plan = count.in_folder(recovery.unwrap_or_else(|| usual_recovery_folder(&self.dir)));
                println!("{}", Tenant::create(&self.dir, &name, &plan, passphrase::new)?.library());
                advise_on_recovery_keys(&plan);
                eprintln!("Next, invite the operators: `lanternfold tenant invite`.");
                Ok(())
            }
            Action::Invite { list, output, desk } => {
                let list = std::fs::read_to_string(&list)
                    .map_err(|error| bad_input!("cannot read {}: {error}", list.display()))?;
                let tenant = locked()?;
                let desk = desk.map(|address| tenant.desk_at(&address)).transpose()?;
                let count = tenant.invite(&list, &output, desk.as_ref())?;
                println!("{} holds {count} invitations. Send each to its operator in private.", output.display());
                Ok(())
            }
            Action::Enrol { cards, cell } => {
                require!(cell.is_none_or(|cell| cell == 0), "leave out --cell: {GROWING}");
                let Enrolled { refused, awaited } = locked()?.enrol(&cards)?;
                for (share, operator) in &awaited {
                    println!("Waiting for share {share}, from {operator}.");
                }
                require!(refused.is_empty(), "some cards were left out:\n{}", refused.join("\n"));
                if awaited.is_empty() {
                    println!("Every invitation is answered. Next: `lanternfold tenant sign`.");
                }
                Ok(())
            }
            Action::ReplaceRoot { recovery, stolen, abandon_writes, readmit, new_recovery, count } => {
                let occasion = match (stolen, readmit) {
                    (true, _) => Occasion::Theft(Theft { abandon_writes, readmit }),
                    (false, true) => Occasion::Readmission,
                    (false, false) => Occasion::Routine,
                };
                let plan = new_recovery.map(|folder| count.in_folder(folder));
                let here = std::sync::Arc::new(ThisMachine);
                let replacing =
                    Tenant::replace_root(&self.dir, &recovery, plan.as_ref(), occasion, passphrase::new, here);
                let (tenant, replaced) = online(replacing)??;
                report(&replaced);
                plan.inspect(advise_on_recovery_keys);
                publish_before_recovery(&tenant)
            }
            Action::AllowLongDocuments => {
                locked()?.allow_long_documents()?;
                println!("The next roster will allow long documents: `lanternfold tenant sign`, and then `publish`.");
                eprintln!("warning: servers can tell `get --long` from a plain `get`, though not what it was for");
                Ok(())
            }
            Action::Desk { listen } => online(Desk::run(&self.dir, listen, |line| println!("{line}")))?,
            Action::Sign { from, without_late } => {
                let tenant = tenant()?;
                for (share, operator) in if without_late { tenant.leave_vacant()? } else { Vec::new() } {
                    eprintln!(
                        "warning: share {share} is down until {operator} answers, and you sign and publish again"
                    );
                }
                sign(&tenant, &self.dir, from.as_deref())
            }
            Action::Publish { gone, accept_losses } => {
                let tenant = tenant()?.accepting_losses(accept_losses);
                if tenant.pending_draft()?.is_none() {
                    eprintln!("warning: {NOTHING_NEW}");
                }
                publish(&tenant, gone)?;
                let folder = usual_recovery_folder(&self.dir);
                match tenant.confirm_recovery_keys(&folder) {
                    Ok(false) => {}
                    Ok(true) => eprintln!(
                        "warning: this roster does not name the pending keys in {}. Keep the keys that you have.",
                        folder.display()
                    ),
                    Err(error) => eprintln!("warning: {error:#}"),
                }
                let is_set_aside = tenant.has_set_a_draft_aside()?;
                reseal::after_leavers(tenant, &self.dir)?;
                require!(!is_set_aside, "{SET_ASIDE}");
                Ok(())
            }
            Action::DeclareLoss => {
                let tenant = tenant()?;
                tenant.declare_loss()?;
                eprintln!(
                    "warning: what was purged in the lost snapshots can be read again, until the admin who purged it has run \
                     `lanternfold accept-loss` on the same device. Have admins do so right after `recover-register`"
                );
                publish_before_recovery(&tenant)
            }
            Action::Issue(issue) => issue.run(&tenant()?),
            Action::Reissue { earlier, output } => {
                let is_own = earlier.canonicalize().ok() == self.dir.canonicalize().ok();
                require!(!is_own, "name the folder of the library that was backed up, and not this one");
                reissue(&tenant()?, &Tenant::open(&earlier)?, &output)
            }
            Action::Revoke { who, subject } => {
                let tenant = tenant()?;
                if subject { tenant.revoke_subject(&who) } else { tenant.revoke(&who) }?;
                publish_and_reseal(tenant, &self.dir, true)
            }
            Action::Collection(action) => {
                let (tenant, is_a_removal) = (tenant()?, matches!(action, CollectionAction::Remove { .. }));
                if action.run(&tenant)? { publish_and_reseal(tenant, &self.dir, is_a_removal) } else { Ok(()) }
            }
            Action::TurnKeys => {
                let tenant = tenant()?;
                tenant.turn_keys()?;
                publish_and_reseal(tenant, &self.dir, false)
            }
            Action::Page { output, connect } => {
                let mut site = locked()?.site()?;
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

/// Beside the tenant's folder, so that no backup of that holds them.
fn usual_recovery_folder(dir: &Path) -> PathBuf {
    let dir: PathBuf = std::path::absolute(dir).unwrap_or_else(|_| dir.into()).components().collect();
    format!("{}-recovery", dir.display()).into()
}

fn advise_on_recovery_keys(RecoveryPlan { folder, keys, threshold }: &RecoveryPlan) {
    eprintln!(
        "{} holds {keys} recovery keys, and any {threshold} can take the library over. \
         Move each to a different safe place, away from this machine.",
        folder.display()
    );
}

fn warn_of_recovery_keys(folder: &Path) {
    if folder.read_dir().is_ok_and(|mut files| files.next().is_some()) {
        eprintln!("warning: {} still holds recovery keys; whoever steals them can put you out", folder.display());
    }
}

fn report_undone(Undone { changes, retained, removed, revoked, forgotten, .. }: &Undone) {
    println!("This undoes a roster that this folder did not publish:");
    changes.iter().for_each(|change| println!("  {change}"));
    for line in removed {
        eprintln!(
            "warning: {line} has ended, as in that roster. If the thief did this, run `lanternfold tenant collection add`"
        );
    }
    for who in revoked.values() {
        eprintln!("warning: {who} stays revoked, as in that roster. If the thief did this, see docs/disasters.md");
    }
    if *forgotten > 0 {
        eprintln!(
            "warning: there is no room for {forgotten} more of its revoked keys; repeat your own `revoke --subject`"
        );
    }
    for line in retained {
        eprintln!("warning: {line} stays, since going back cannot be done safely; it is now in library.toml");
    }
}

fn report(Replaced { kept, dropped, undone, readmitted }: &Replaced) {
    undone.iter().for_each(report_undone);
    println!("The root key is replaced. {} credentials from this folder go on working, and no others.", kept.len());
    for record in kept.iter().filter(|record| record.role != Role::Reader) {
        println!("  {} {:?}", record.role, record.holder);
    }
    for key in readmitted {
        let who =
            kept.iter().find(|it| it.key == *key).map_or(format!("the key {key}"), |it| format!("{:?}", it.holder));
        eprintln!("warning: {who} was revoked, and is let in again");
    }
    for record in dropped {
        eprintln!("warning: the roster has no room to keep a credential of {:?}; issue it again", record.holder);
    }
}

fn sign(tenant: &Tenant, dir: &Path, from: Option<&Path>) -> Result<()> {
    let (roster, changes) = match from.map(Export::open).transpose()? {
        Some(export) => (tenant.sign_with(&export, &bar("Coding", "{human_pos} of {human_len}", 0))?, Vec::new()),
        None => tenant.sign()?,
    };
    for (operator, shares) in roster.operators_of_several_shares() {
        let limit = roster.scheme.colluders;
        eprintln!("warning: {operator} runs {shares} shares, and any {} together can tell what is read", limit + 1);
    }
    changes.iter().for_each(|change| println!("{change}"));
    let (version, file) = (roster.version, dir.join("roster"));
    print!("Roster {version} is in {}. ", file.display());
    match version {
        1 if from.is_some() => println!(
            "Servers at your desk fetch it. Send it to every other operator, with genesis and its own folder of shards."
        ),
        1 => println!(
            "Servers at your desk fetch it. Send it to every other node, with {}.",
            dir.join("genesis").display()
        ),
        _ if changes.is_empty() => println!("It changes nothing."),
        _ => println!("Send it to the operators of new nodes. Once those run, `lanternfold tenant publish`."),
    }
    Ok(())
}

fn reissue(tenant: &Tenant, earlier: &Tenant, output: &Path) -> Result<()> {
    require_empty(output)?;
    create_folder(output)?;
    for (record, grant) in tenant.reissue(earlier)? {
        let holder =
            String::from_iter(record.holder.chars().take(40).map(|it| if it.is_alphanumeric() { it } else { '-' }));
        let file = output.join(format!("{holder}-{:.16}.toml", record.key));
        write_toml(&file, &grant)?;
        println!("{}\t{} {:?}", file.display(), record.role, record.holder);
    }
    eprintln!("Send each its grant, for `lanternfold profile accept` with the profile that they have.");
    Ok(())
}

const SET_ASIDE: &str = "the change that you signed earlier is not in this roster, probably since a revocation or a \
                         new root key took its place; run `lanternfold tenant sign`, and then `publish`";

const NOTHING_NEW: &str = "nothing new has been signed, so the last roster is offered again. A `revoke` that was \
                           interrupted may have recorded nothing: repeat it";

/// For a roster that goes out by itself, whatever change is being prepared.
fn publish_alone(tenant: &Tenant) -> Result<()> {
    if tenant.has_set_a_draft_aside()? {
        eprintln!("warning: {SET_ASIDE}");
    }
    publish(tenant, false)
}

/// A command that removes nobody goes on with what an earlier one left, but does not fail for that.
fn publish_and_reseal(tenant: Tenant, dir: &Path, is_a_removal: bool) -> Result<()> {
    publish_alone(&tenant)?;
    match reseal::after_leavers(tenant, dir) {
        Err(error) if !is_a_removal => {
            eprintln!("warning: {error:#}");
            Ok(())
        }
        outcome => outcome,
    }
}

/// Nothing can be sealed afresh if the register has yet to be recovered.
fn publish_before_recovery(tenant: &Tenant) -> Result<()> {
    publish_alone(tenant)?;
    if let Some(exposed) = Some(tenant.exposed()).filter(|exposed| !exposed.is_empty()) {
        eprintln!("warning: {}, once writes work", reseal::what_is_left(&exposed));
    }
    Ok(())
}

fn publish(tenant: &Tenant, gone: bool) -> Result<()> {
    let Published { version, reached, unreached, strangers, undone } = online(tenant.publish(gone))??;
    undone.iter().for_each(report_undone);
    for (role, address) in &unreached {
        eprintln!("warning: the {role} at {address} was not reached; it will hear from its peers when it is back");
    }
    if let Some(first) = strangers.first() {
        eprintln!(
            "warning: {} nodes of an undone roster were not told of this one, such as {first:?}. Any that are yours \
             serve old documents until they hear: run `lanternfold tenant publish` when they are up. If they are a thief's, or \
             will never run again, `publish --gone` forgets them",
            strangers.len()
        );
    }
    println!("Roster {version} is in force on {reached} of {} nodes.", reached + unreached.len());
    if let Some(kept) = tenant.kept_after_a_loss()? {
        println!(
            "The library goes on from snapshot {kept}. Next, with a librarian's folder: `lanternfold recover-register`."
        );
    }
    eprintln!("Back up the tenant's folder now: recovering from an older backup would undo this.");
    Ok(())
}

impl Issue {
    fn run(self, tenant: &Tenant) -> Result<()> {
        let Self { holder, role, key, lifetime, rate, output } = self;
        let shown = output.display();
        require!(!output.exists(), "{shown} exists; name a new file");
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
