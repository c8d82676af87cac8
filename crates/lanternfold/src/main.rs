//! The `lanternfold` command.

#[macro_use(eprint, eprintln, print, println)]
extern crate lanternfold_node;

mod accept_loss;
mod backup;
mod browse;
mod collections;
mod doctor;
mod exit;
mod export;
mod get;
mod give_up;
mod import;
mod index;
mod migrate;
mod mv;
mod node;
mod open;
mod passphrase;
mod profile;
mod purge;
mod put;
mod recover;
mod reseal;
mod salvage;
mod serve;
mod session;
mod status;
mod tenant;
mod terminal;
mod undo;
mod up;
mod words_kept;
mod worker;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use lanternfold_protocol::Versions;
use lanternfold_protocol::trust::encoding::FORMAT;

/// A document library whose servers cannot tell what is read.
#[derive(Parser)]
#[command(name = "lanternfold", version = lanternfold_node::BUILD, long_version = versions(), after_help = exit::HELP)]
struct Cli {
    #[command(flatten)]
    session: session::Session,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a whole library on this machine, to try it or test with it
    Up(up::Up),
    /// Retrieve documents privately
    Get(get::Get),
    /// Upload files or folders, replacing documents of the same names
    Put(put::Put),
    /// Upload a large folder, or the records of JSON lines or a CSV. If it is cut short, repeat it to go on
    Import(import::Import),
    /// Make the library match a folder, sending only what has changed
    Sync(put::sync::Sync),
    /// Delete a document. An admin can restore it, for 30 days unless the tenant chooses otherwise
    Rm(put::Rm),
    /// Rename a document, or all under a prefix that ends in /, with their details and their history
    Mv(mv::Mv),
    /// List names, from the catalog on this device
    Ls(browse::Ls),
    /// Find documents by name, title, citation or docket number, in the catalog on this device, or by their --text
    Search(browse::Search),
    /// Search, read and add documents in your browser
    Open(open::Open),
    /// Go on reading after the tenant has declared that something which this device saw is lost
    AcceptLoss(accept_loss::AcceptLoss),
    /// Parse a PDF for the reading room or for `put`, which start this themselves
    #[command(hide = true)]
    InspectPdf,
    /// Show every node's state, and how many more failures the library can take. Exits with 4 in an outage
    Status(status::Status),
    /// Say what is wrong with the library or with one node, and what to do
    Doctor(doctor::Doctor),
    /// Show who wrote or deleted what, and when, with an admin's profile
    Log(undo::Log),
    /// Undo a deletion or a replacement, or all that one writer did, with an admin's profile
    Restore(undo::Restore),
    /// Erase a document and all its earlier versions for good, with an admin's profile
    Purge(purge::Purge),
    /// Seal a collection under its newest keys, which removed members lack, with an admin's profile
    Reseal,
    /// Add the present state to a sealed backup, or check or restore one
    Backup(backup::BackupArgs),
    /// Copy the whole library into a folder, with an admin's profile
    Export(export::Export),
    /// Make an export from servers' data folders and the recovery keys, when nothing else is left
    Salvage(salvage::Salvage),
    /// Name the documents that too few disks hold, and with --yes go on without them, with an admin's profile
    GiveUp(give_up::GiveUp),
    /// Bring the index of the documents' text up to date, with an indexer's profile or an admin's
    Index(index::Index),
    /// Make a profile whose secret key only you have seen
    #[command(subcommand)]
    Profile(profile::Profile),
    /// For the tenant: sign and publish the roster, issue and revoke credentials
    Tenant(tenant::TenantArgs),
    /// For an operator: set up a server, relay or librarian
    #[command(subcommand)]
    Node(node::Node),
    /// For an operator: give a server more machines to scan with, or fewer, while it runs
    #[command(subcommand)]
    Worker(worker::Worker),
    /// Move a library from the format before to this version's
    #[command(subcommand)]
    Migrate(migrate::Migrate),
    /// Run one server, worker, relay or librarian
    Serve(serve::Serve),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command into a folder, for the package
    #[command(hide = true)]
    Manuals { folder: PathBuf },
    /// Set a lost, damaged or stale register from the newest head on the servers, so that writes resume
    RecoverRegister(recover::RecoverRegister),
}

/// The commands that take `--collection`. The others refuse it, and their help leaves it out.
const IN_A_COLLECTION: [&str; 12] =
    ["get", "put", "sync", "import", "rm", "mv", "ls", "search", "log", "restore", "purge", "reseal"];
/// Likewise for `--everybody`.
const FOR_EVERYBODY: [&str; 9] = ["get", "put", "sync", "import", "rm", "mv", "ls", "restore", "purge"];

fn command_line() -> clap::Command {
    let all = Cli::command();
    let hide = |all: clap::Command, (id, takers): (&str, &[&str])| {
        let hidden = all.get_arguments().find(|it| it.get_id() == id).expect("a session has it").clone().hide(true);
        all.mut_subcommands(|one| if takers.contains(&one.get_name()) { one } else { one.arg(&hidden) })
    };
    [("collection", &IN_A_COLLECTION[..]), ("everybody", &FOR_EVERYBODY)].into_iter().fold(all, hide)
}

fn main() -> ExitCode {
    let given = command_line().get_matches();
    let takes_a_collection = given.subcommand_name().is_some_and(|name| IN_A_COLLECTION.contains(&name));
    let Cli { session, command } = Cli::from_arg_matches(&given).unwrap_or_else(|error| error.exit());
    lanternfold_node::allow_many_connections();
    let may_hear_of_a_purge =
        takes_a_collection || matches!(command, Command::Export(_) | Command::GiveUp(_) | Command::Open(_));
    let outcome = match command {
        // What a node acknowledges rests on how Linux syncs files.
        Command::Up(_) | Command::Serve(_) | Command::Migrate(_) if !cfg!(target_os = "linux") => {
            Err(lanternfold_node::bad_input!("a library's nodes run only on Linux").into())
        }
        _ if session.collection.is_some() && !takes_a_collection => {
            Err(lanternfold_node::bad_input!("this command takes no --collection").into())
        }
        _ if session.everybody && !given.subcommand_name().is_some_and(|name| FOR_EVERYBODY.contains(&name)) => {
            Err(lanternfold_node::bad_input!("this command takes no --everybody").into())
        }
        _ if session.everybody && session.collection.is_some() => {
            Err(lanternfold_node::bad_input!("give --collection or --everybody, not both").into())
        }
        // It would otherwise be told to wait for keys.
        _ if may_hear_of_a_purge && backup::has_the_role(&session) => Err(backup::nothing_else()),
        Command::Up(up) => up.run(),
        Command::Get(get) => get.run(&session),
        Command::Put(put) => put.run(&session),
        Command::Import(import) => import.run(&session),
        Command::Sync(sync) => sync.run(&session),
        Command::Rm(rm) => rm.run(&session),
        Command::Mv(mv) => mv.run(&session),
        Command::Ls(ls) => ls.run(&session),
        Command::Search(search) => search.run(&session),
        Command::Open(open) => open.run(&session),
        Command::AcceptLoss(accept) => accept.run(&session),
        Command::InspectPdf => lanternfold_intake::pdf::run_job().map_err(Into::into),
        Command::Status(status) => status.run(&session),
        Command::Doctor(doctor) => doctor.run(&session),
        Command::Serve(serve) => serve.run(),
        Command::Log(log) => log.run(&session),
        Command::Restore(restore) => restore.run(&session),
        Command::Purge(purge) => purge.run(&session),
        Command::Reseal => reseal::run(&session),
        Command::Backup(backup) => backup.run(&session),
        Command::Export(export) => export.run(&session),
        Command::Salvage(salvage) => salvage.run(),
        Command::GiveUp(give_up) => give_up.run(&session),
        Command::Index(index) => index.run(&session),
        Command::Profile(profile) => profile.run(),
        Command::Tenant(tenant) => tenant.run(),
        Command::Node(node) => node.run(),
        Command::Worker(worker) => worker.run(),
        Command::Migrate(migrate) => migrate.run(),
        Command::Completions { shell } => completions(shell),
        Command::Manuals { folder } => clap_mangen::generate_to(command_line(), folder).map_err(Into::into),
        Command::RecoverRegister(recover) => recover.run(),
    };
    if may_hear_of_a_purge {
        _ = words_kept::remove_if_purged(&session);
    }
    exit::report(outcome)
}

/// What an operator compares before an upgrade.
fn versions() -> &'static str {
    let (wire, folder) = (Versions::wire(), Versions::folder());
    format!("{}\nwire version {wire}, server's folder {folder}, library format {FORMAT}", lanternfold_node::BUILD)
        .leak()
}

fn completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command_line(), "lanternfold", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
