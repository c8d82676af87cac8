//! Times search at every keystroke over generated case names, and counts how often the wanted case is shown.
//!
//! `cargo run --release -p lanternfold-client --example typing [NAMES]`

use std::time::Instant;

use lanternfold_client::search::Index;
use rand::prelude::*;

const CASES_TYPED: usize = 100;
const SHOWN: usize = 50;

struct Case {
    first: String,
    second: String,
    docket: String,
    name: String,
}

fn main() {
    let count = std::env::args().nth(1).map_or(400_000, |count| count.parse().expect("NAMES is a number"));
    let rng = &mut StdRng::seed_from_u64(1);
    let surnames: Vec<String> = (0..150_000).map(|_| surname(rng)).collect();
    let mut cases: Vec<Case> = (0..count).map(|_| case(rng, &surnames)).collect();
    cases.sort_by(|a, b| a.name.cmp(&b.name));
    let names = || cases.iter().map(|case| &case.name);

    let started = Instant::now();
    let mut index = Index::new(names().skip(1));
    println!("{count} names such as {}", cases[count / 2].name);
    println!("first index {:.0?}", started.elapsed());
    let started = Instant::now();
    index.update(names());
    println!("update after an upload {:.0?}\n", started.elapsed());

    type Style = fn(&Case, &mut StdRng) -> String;
    let styles: [(&str, Style); 6] = [
        ("parties", |case, _| format!("{} v. {}", case.first, case.second)),
        ("parties, reversed", |case, _| format!("{} {}", case.second, case.first)),
        ("a typo in each party", |case, rng| format!("{} v {}", swap(&case.first, rng), swap(&case.second, rng))),
        ("docket", |case, _| case.docket.clone()),
        ("party, mistyped docket", |case, rng| format!("{} {}", case.second, swap(&case.docket, rng))),
        ("whole file name", |case, _| case.name.clone()),
    ];
    println!(
        "{:24}{:>11}{:>9}{:>9}{:>9}{:>7}{:>8}  slowest",
        "typed", "keystrokes", "p50", "p99", "worst", "first", "top 10"
    );
    for (label, style) in styles {
        let (mut waits, mut first, mut top_ten) = (Vec::new(), 0, 0);
        for case in cases.sample(rng, CASES_TYPED) {
            let typed = style(case, rng);
            for end in 1..=typed.len() {
                let started = Instant::now();
                std::hint::black_box(index.search(&typed[..end], SHOWN));
                waits.push((started.elapsed(), typed[..end].to_owned()));
            }
            let rank = index.search(&typed, 10).hits.iter().position(|hit| hit.name == case.name);
            first += usize::from(rank == Some(0));
            top_ten += usize::from(rank.is_some());
        }
        waits.sort();
        let [p50, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100].0);
        let (keystrokes, slowest) = (waits.len(), &waits[waits.len() - 1].1);
        println!("{label:24}{keystrokes:>11}{p50:>9.1?}{p99:>9.1?}{worst:>9.1?}{first:>6}%{top_ten:>7}%  {slowest}");
    }
}

fn pick(rng: &mut StdRng, choices: &'static str) -> &'static str {
    choices.split(',').choose(rng).expect("a split is never empty")
}

fn surname(rng: &mut StdRng) -> String {
    let mut name = pick(rng, "B,Br,C,Ch,D,F,G,Gr,H,J,K,L,M,N,P,R,S,Sh,St,T,V,W,Y,Z").to_owned();
    for _ in 0..rng.random_range(1..=2) {
        name += pick(rng, "a,a,e,e,i,o,o,u,ea,ou");
        name += pick(rng, "b,ck,d,g,l,ll,m,n,nd,r,rd,rt,s,st,t,v");
    }
    name + pick(rng, ",,a,o,er,ez,ey,son,man,ski,ton,berg,ini")
}

/// As in real reports, a few parties are in a large share of all cases, and most are in one or two.
fn case(rng: &mut StdRng, surnames: &[String]) -> Case {
    let person = |rng: &mut StdRng| surnames[(rng.random::<f64>().powi(3) * surnames.len() as f64) as usize].clone();
    let first = match rng.random_range(0..10) {
        0..=2 => pick(rng, "United States,United States,State,People,Commonwealth,City of New York").to_owned(),
        3..=4 => person(rng) + pick(rng, " Properties LLC, Bank N A, Mutual Ins Co, Housing Authority, Holdings Inc"),
        _ => person(rng),
    };
    let second = person(rng);
    let year = rng.random_range(1970..2027);
    let docket = match rng.random_range(0..3) {
        0 => format!("{}:{:02}-cv-{:05}", rng.random_range(1..9), year % 100, rng.random_range(1..30_000)),
        _ => format!("{:02}-{}", year % 100, rng.random_range(1..12_000)),
    };
    let ending = pick(rng, ".pdf,.pdf,.txt,_brief.pdf,_order.pdf,_reply-brief.pdf");
    let name = format!("{first} v {second}_{year}_No {docket}{ending}").replace(' ', "-");
    Case { first, second, docket, name }
}

/// Swaps two neighbouring characters, whichever they are.
fn swap(text: &str, rng: &mut StdRng) -> String {
    let mut characters: Vec<char> = text.chars().collect();
    let at = rng.random_range(1..characters.len());
    characters.swap(at - 1, at);
    characters.into_iter().collect()
}
