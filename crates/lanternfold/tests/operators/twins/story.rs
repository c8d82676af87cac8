//! The tenant's commands, drawn from a seed, in three copies of its folder. Some are killed half way, and some sleep while
//! another copy goes on. After each, the library is compared with the [`Model`].
//!
//! `LANTERNFOLD_TWINS=100..200` runs those seeds, and `LANTERNFOLD_TWINS_PATH` names a folder with another build to try.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::model::{Command, Model, outcome, roster_in, settled_outcome, within};
use super::{HELPERS, REPLACE};
use crate::guide::Shell;
use crate::mistakes::{FOUNDING, whole_recipe};

const FOLDERS: [&str; 3] = ["tenant", "laptop", "backup"];
const HOLDERS: [&str; 2] = ["ben", "cy"];
const STEPS: u32 = 16;

struct Story {
    shell: Shell,
    model: Model,
    dice: StdRng,
    step: u32,
}

#[test]
fn old_and_twin_folders_lose_nothing_and_let_nobody_back_in() {
    let seeds = std::env::var("LANTERNFOLD_TWINS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("the seeds are given as FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("Seed {seed}");
        let mut story = Story::new(seed);
        (0..STEPS).for_each(|_| story.take_a_step());
        story.end();
    }
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut shell = Shell::new();
        std::env::var("LANTERNFOLD_TWINS_PATH").iter().for_each(|dir| _ = shell.run(&format!("PATH={dir}:$PATH")));
        shell.run(&format!("{}\n{HELPERS}", FOUNDING.map(whole_recipe).join("\n")));
        let mut story = Self { shell, model: Model::default(), dice: StdRng::seed_from_u64(seed), step: 0 };
        story.insist("tenant", &Command::Create("Housing".into()));
        for holder in HOLDERS {
            story.issue("tenant", holder);
            story.insist("tenant", &Command::Add("Housing".into(), holder));
        }
        story.shell.run("cp -a tenant laptop; cp -a tenant backup");
        story
    }

    fn take_a_step(&mut self) {
        self.step += 1;
        let [folder, other] = FOLDERS.sample_array(&mut self.dice).unwrap();
        let holder = HOLDERS.choose(&mut self.dice).unwrap();
        match self.dice.random_range(0..6) {
            0 => _ = self.say(&format!("rm -r {other}; cp -a {folder} {other}")),
            1 | 2 => self.issue(other, holder),
            _ => {}
        }
        let (command, rival) = (self.draw(0), self.draw(1));
        let moment = [format!("{folder}/roster"), format!("{folder}/published/*"), "server-0/roster".into()];
        let moment = moment.choose(&mut self.dice).unwrap();
        match self.dice.random_range(0..6) {
            0 => _ = self.run(folder, &command, |words| words),
            1 => _ = self.run(folder, &command, |words| format!("pause_at '{moment}' {words} && end_paused KILL")),
            2 => {
                let words = self.prepare(folder, &command);
                _ = self.say(&format!("pause_at '{moment}' {words}"));
                self.insist(other, &rival);
                self.upload();
                if self.say("end_paused CONT").is_ok() && !matches!(command, Command::Remove(..)) {
                    self.note_done(folder, &command);
                }
                self.model.note_begun(&command);
            }
            _ => self.insist(folder, &command),
        }
        self.upload();
        self.model.check(&mut self.shell, 2);
    }

    fn draw(&mut self, nth: u32) -> Command {
        let (holder, number) = (*HOLDERS.choose(&mut self.dice).unwrap(), 2 * self.step + nth);
        let collection = self.model.collections.iter().choose(&mut self.dice).unwrap().clone();
        match self.dice.random_range(0..13) {
            0 | 1 => Command::Revoke(holder),
            2 => Command::Create(format!("Matter{number}")),
            3 | 4 => Command::Add(collection, holder),
            5 | 6 => Command::Remove(collection, holder),
            7 => Command::TurnKeys,
            8 => Command::Sign(Some(30 + number)),
            9 => Command::Sign(None),
            10 => Command::DeclareLoss,
            _ => Command::ReplaceRoot,
        }
    }

    /// Returns the words of the command that publishes.
    fn prepare(&mut self, folder: &str, command: &Command) -> String {
        for folder in FOLDERS {
            if let Ok(file) = std::fs::read(self.shell.path(&format!("{folder}/roster"))) {
                self.model.handed_out.insert(file, roster_in(&self.shell, folder));
            }
        }
        self.model.note_begun(command);
        let words = match command {
            Command::Revoke(holder) => format!("revoke {holder}"),
            Command::Create(title) => format!("collection create {title}"),
            Command::Add(title, holder) => format!("collection add {title} {holder} --write"),
            Command::Remove(title, holder) => format!("collection remove {title} {holder}"),
            Command::TurnKeys => "turn-keys".into(),
            Command::DeclareLoss => "declare-loss".into(),
            Command::ReplaceRoot => REPLACE.into(),
            Command::Sign(days) => {
                let edit = |days| format!("sed -i 's/^restore_days.*/restore_days = {days}/' {folder}/library.toml");
                days.iter().for_each(|days| _ = self.say(&edit(days)));
                if self.say(&format!("lanternfold tenant --dir {folder} sign")).is_err() {
                    return "false".into();
                }
                "publish".into()
            }
        };
        format!("lanternfold tenant --dir {folder} {words}")
    }

    fn run(&mut self, folder: &str, command: &Command, how: impl Fn(String) -> String) -> Result<(), String> {
        let words = self.prepare(folder, command);
        self.say(&how(words)).map_err(|(_, said)| said)?;
        self.note_done(folder, command);
        Ok(())
    }

    fn note_done(&mut self, folder: &str, command: &Command) {
        self.model.note_done(&self.shell, command, &roster_in(&self.shell, folder));
        match command {
            Command::Create(title) => _ = self.run(folder, &Command::Add(title.clone(), "clerk"), |words| words),
            Command::DeclareLoss | Command::ReplaceRoot => _ = self.say("lanternfold recover-register librarian"),
            _ => {}
        }
    }

    /// Does as a refusal advises, a few times over.
    fn insist(&mut self, folder: &str, command: &Command) {
        for _ in 0..3 {
            let Err(said) = self.run(folder, command, |words| words) else { return };
            self.copy_roster(folder, &said);
            if said.contains("restore the newer tenant.toml") {
                _ = self.run(folder, &Command::ReplaceRoot, |words| words);
            }
        }
    }

    /// From the node that the refusal names, or from any.
    fn copy_roster(&mut self, folder: &str, refusal: &str) {
        let address = refusal.split("the node at ").nth(1).and_then(|rest| rest.split(' ').next()).unwrap_or_default();
        let node = format!("$(dirname $(grep -l '{address}\"' {{server-*,relay,librarian}}/card.toml | sed -n 1p))");
        _ = self.say(&format!("cp {node}/roster $(mktemp -u {folder}/published/copy-XXXXXX)"));
    }

    fn issue(&mut self, folder: &str, holder: &'static str) {
        let profile = format!("{holder}-{}", self.step);
        if self
            .say(&format!("lanternfold tenant --dir {folder} issue {holder} --role writer -o {profile}.toml"))
            .is_ok()
        {
            self.model.profiles.insert(profile, holder);
        }
    }

    /// Writes may be stopped by a command that was interrupted.
    fn upload(&mut self) {
        let collection = self.model.collections.iter().choose(&mut self.dice).unwrap().clone();
        for collection in [String::new(), collection] {
            let name = format!("note-{}", self.dice.random::<u32>());
            let put =
                format!("echo {name} >{name}; lanternfold --profile clerk.toml put {name} {}", within(&collection));
            if self.say(&put).is_ok() {
                self.model.documents.entry(collection).or_default().push(name);
            }
        }
    }

    /// Whatever was interrupted, any of the folders takes the library back by the guide, and all can be read and salvaged.
    fn end(&mut self) {
        let folder = FOLDERS.choose(&mut self.dice).unwrap();
        self.insist(folder, &Command::ReplaceRoot);
        self.shell.run("stop librarian; start librarian");
        let put = "lanternfold recover-register librarian && lanternfold --profile clerk.toml put cases/iqbal.txt --everybody";
        settled_outcome(&mut self.shell, put).expect("writes go on");
        self.upload();
        self.model.check(&mut self.shell, usize::MAX);
        self.shell.run("for node in librarian server-*; do stop $node; done");
        self.shell.run("lanternfold salvage server-*/data --recovery tenant-recovery/[12].toml -o salvaged");
        let salvaged = self.shell.run("find salvaged -name 'note-*' -exec cat {} +");
        assert!(self.model.documents.values().flatten().all(|name| salvaged.lines().any(|line| line == name)));
    }

    fn say(&mut self, command: &str) -> Result<String, (u8, String)> {
        let outcome = outcome(&mut self.shell, command);
        let (code, said) = outcome.clone().map_or_else(|refusal| refusal, |said| (0, said));
        println!("{}. {command}\n      {code}: {}", self.step, said.lines().last().unwrap_or_default());
        outcome
    }
}
