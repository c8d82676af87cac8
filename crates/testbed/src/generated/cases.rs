//! Invented court cases, as varied as real ones, so that a test library's catalog has its true size.
//!
//! Surnames follow Zipf's law over a million of them, which is about 15 bits each.
//! Dates, pages, courts and docket numbers are drawn apart from the parties, so no order of rows makes them cheaper.

use std::sync::OnceLock;

use lanternfold_protocol::catalog::{Date, Fields};

const FIRST_YEAR: usize = 1968;
const YEARS: usize = 55;
/// Docket numbers in a year. It is prime, so that stepping through them meets each once.
const DOCKETS: usize = 19_997;

static STATES: List = List::new(
    "California,Texas,New York,Florida,Illinois,Pennsylvania,Ohio,Michigan,Georgia,North Carolina,\
    New Jersey,Virginia,Washington,Massachusetts,Arizona,Indiana,Tennessee,Missouri,Maryland,Wisconsin,Minnesota,\
    Colorado,Alabama,South Carolina,Louisiana,Kentucky,Oregon,Oklahoma,Connecticut,Iowa,Utah,Mississippi,Arkansas,\
    Kansas,Nevada,New Mexico,Nebraska,West Virginia,Idaho,Hawaii,Maine,New Hampshire,Rhode Island,Montana,Delaware,\
    South Dakota,Alaska,North Dakota,Vermont,Wyoming",
);
static GOVERNMENTS: List = List::new(
    "United States,United States,State,People,Commonwealth,Commissioner,Social Security Administration,\
    Attorney General,National Labor Relations Board,Department of Labor,Environmental Protection Agency",
);
static TRADES: List = List::new(
    "Insurance,Bank,Properties,Construction,Holdings,Medical Center,Motors,Financial,Mutual Life,Energy,\
    Systems,Management,Railroad,Realty,Industries,Services,Hospital,Manufacturing,Foods,Airlines,Mortgage,Trucking,\
    Pharmaceuticals,Communications,Steel,Development,Oil,Partners,Savings and Loan,Electric,Technologies,Farms",
);
const COMPANY_FORMS: [&str; 6] = [", Inc.", ", LLC", " Co.", " Corp.", ", L.P.", " Association"];
static BODIES: List =
    List::new("County,School District,Housing Authority,Board of Education,Township,Police Department");
static CIRCUITS: List = List::new("Ninth,Fifth,Eleventh,Fourth,Second,Sixth,Third,Eighth,Seventh,Tenth,First,Federal");
static REGIONAL_REPORTERS: List = List::new("P.3d,S.W.3d,N.E.2d,So. 2d,A.2d,N.W.2d,S.E.2d");
static ONSETS: List = List::new("b,br,c,ch,cl,d,f,g,gr,h,j,k,l,m,n,p,r,s,sh,st,t,v,w,z");
static VOWELS: List = List::new("a,e,i,o,a,e,u,ie,o,ea,i,ou");
static ENDINGS: List = List::new(",n,r,s,l,son,man,ck,tt,z,ng,ley,rd,ski,ll,rt");

/// A case, and a file name such as `Brasen-v-United-States_2009_No-07-1015.pdf`, which no other `index` has.
pub fn case(index: usize, seed: u64) -> (String, Fields) {
    let dice = &mut Dice(seed);
    let title = match dice.below(20) {
        0 => format!("In re {}", party(dice)),
        1..=4 => format!("{} v. {}", government(dice), surname(dice)),
        5..=9 => format!("{} v. {}", surname(dice), government(dice)),
        _ => format!("{} v. {}", party(dice), party(dice)),
    };
    let (filed, serial) = (FIRST_YEAR + index % YEARS, index / YEARS);
    let number = serial / DOCKETS * DOCKETS + (serial * 7919 + filed * 613) % DOCKETS + 1;
    let (docket, year) = (format!("{:02}-{number}", filed % 100), filed + dice.below(3));
    let date = Date::new(year as u16, Some((1 + dice.below(12) as u8, 1 + dice.below(28) as u8))).ok();

    let state = dice.early_in(&STATES);
    let regional = REGIONAL_REPORTERS.items()[state.len() % REGIONAL_REPORTERS.items().len()];
    let (court, reporters) = match dice.below(50) {
        0 => ("Supreme Court of the United States".into(), vec!["U.S.", "S. Ct.", "L. Ed. 2d"]),
        1..=15 => (format!("Court of Appeals for the {} Circuit", dice.early_in(&CIRCUITS)), vec!["F.3d"]),
        16..=27 => (format!("District Court for the District of {state}"), vec!["F. Supp. 2d"]),
        28..=36 => (format!("Supreme Court of {state}"), vec![regional, &state[..3]]),
        _ => (format!("Court of Appeals of {state}"), vec![regional]),
    };
    let cite =
        |reporter| format!("{} {reporter} {}", 1 + (year - FIRST_YEAR) * 17 + dice.below(17), 1 + dice.below(1400));
    let citations = reporters.into_iter().map(cite).collect();

    let words = title.replace(['.', ','], "").replace(' ', "-");
    let name = format!("{words}_{year}_No-{docket}.{}", ["pdf", "pdf", "txt"][dice.below(3)]);
    (name, Fields { title: Some(title), citations, docket: Some(docket), court: Some(court), date, custom: Vec::new() })
}

fn party(dice: &mut Dice) -> String {
    let (first, trade) = (surname(dice), dice.early_in(&TRADES));
    let form = COMPANY_FORMS[dice.below(6).min(dice.below(6))];
    match dice.below(20) {
        0..=4 => format!("{first} {trade}{form}"),
        5..=6 => format!("{first} {} {trade}{form}", surname(dice)),
        7 => format!("City of {first}"),
        8 => format!("{first} {}", dice.early_in(&BODIES)),
        _ => first,
    }
}

fn government(dice: &mut Dice) -> &'static str {
    if dice.below(4) == 0 { dice.early_in(&STATES) } else { dice.early_in(&GOVERNMENTS) }
}

/// The commonest is that of one party in a hundred.
fn surname(dice: &mut Dice) -> String {
    // Each doubling of the rank is as likely as the next. Whole numbers make it the same on every machine.
    let lowest = 8 << dice.below(17);
    let spelling = &mut Dice((lowest + dice.below(lowest)) as u64);
    let syllables = [1, 2, 2, 2, 2, 3, 3, 3][spelling.below(8)].max(if lowest > 256 { 2 } else { 1 });
    let mut word: String = (0..syllables).flat_map(|_| [spelling.any_of(&ONSETS), spelling.any_of(&VOWELS)]).collect();
    word += spelling.any_of(&ENDINGS);
    word[..1].make_ascii_uppercase();
    word
}

/// Items between commas.
struct List(&'static str, OnceLock<Vec<&'static str>>);

impl List {
    const fn new(text: &'static str) -> Self {
        Self(text, OnceLock::new())
    }

    fn items(&self) -> &[&'static str] {
        self.1.get_or_init(|| self.0.split(',').collect())
    }
}

/// SplitMix64. Every machine that generates a library must draw the same numbers, whatever its version of any crate.
struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ mixed >> 31) % limit as u64) as usize
    }

    fn any_of(&mut self, list: &List) -> &'static str {
        list.items()[self.below(list.items().len())]
    }

    /// The earlier in the list, the likelier.
    fn early_in(&mut self, list: &List) -> &'static str {
        let within = 1 + self.below(list.items().len());
        list.items()[self.below(within)]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use lanternfold_protocol::catalog::Details;

    use super::*;

    #[test]
    fn names_differ_even_when_the_parties_do_not_and_every_case_has_valid_details() {
        let indices = (0..3000).chain((1..3000).map(|turn| turn * YEARS * DOCKETS / 7));
        assert_eq!(indices.clone().map(|index| case(index, 0).0).collect::<BTreeSet<_>>().len(), indices.count());
        assert!((0..20_000).all(|seed| Details::new(&case(0, seed).1).is_ok_and(|made| made.view().date().is_some())));
    }
}
