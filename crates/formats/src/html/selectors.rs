//! Which selectors match each element of a page, worked out as its start tag goes by.
//!
//! A selector is a chain of steps, each of which tests one element. An element notes the steps that it has passed, and
//! later ones look those up. So no selector is ever tried again from its start.

use std::collections::BTreeMap;

use super::elements::Element;
use super::is_one_of;

/// Of functions within functions.
const MOST_NESTING: usize = 8;
/// Nobody has touched the page, and no rule for a part of an element is one for the element.
const NEVER: &str = "hover active focus focus-within focus-visible target visited before after first-line first-letter";
/// The specificity of one id, one class and one name.
const WEIGHTS: [u64; 3] = [1 << 40, 1 << 20, 1];

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Truth {
    #[default]
    No,
    /// It takes a test that is not known here.
    Perhaps,
    Yes,
}

/// The steps of all of a page's selectors, each after those that it refers to.
#[derive(Default)]
pub struct Selectors(Vec<Vec<Test>>);

/// One of them.
#[derive(Clone, Copy)]
pub struct Selector {
    last_step: usize,
    pub specificity: u64,
}

/// The steps that some elements have passed.
#[derive(Clone, Default)]
pub struct Passed(BTreeMap<usize, Truth>);

/// An element's children so far.
#[derive(Default)]
pub struct Children {
    pub count: usize,
    total: Option<Family>,
    by_name: BTreeMap<String, usize>,
    last: Passed,
    all: Passed,
}

/// What an element has in it in the end.
#[derive(Clone, Copy, Default)]
pub struct Family {
    pub children: u32,
    pub has_text: bool,
}

enum Test {
    Fixed(Truth),
    Name(String),
    /// A name, the sign before `=` or that itself, a value, and whether capitals count.
    Attribute(String, Option<char>, String, bool),
    /// One of ` `, `>`, `+` and `~`, and the step that such a relative must have passed.
    Relative(char, usize),
    /// Its place is `a n + b` for some n.
    Place(Counting, i64, i64),
    OnlyChild,
    Empty,
    Any(Vec<Selector>),
    None(Vec<Selector>),
}

#[derive(Clone, Copy, PartialEq)]
enum Counting {
    FromFirst,
    FromLast,
    OfItsName,
}

impl Truth {
    pub fn of(holds: bool) -> Self {
        if holds { Self::Yes } else { Self::No }
    }

    pub fn opposite(self) -> Self {
        [Self::Yes, Self::Perhaps, Self::No][self as usize]
    }
}

impl Children {
    /// `total` is what there will be, if that is known.
    pub fn of(total: Option<Family>) -> Self {
        Self { total, ..Self::default() }
    }
}

impl Passed {
    pub fn has(&self, selector: Selector) -> Truth {
        self.step(selector.last_step)
    }

    fn step(&self, step: usize) -> Truth {
        self.0.get(&step).copied().unwrap_or_default()
    }
}

impl Selectors {
    /// Adds a list with commas between. A browser drops all of it for one mistake, and so does this.
    pub fn add(&mut self, mut list: &str) -> Vec<Selector> {
        self.list(&mut list, 0).filter(|_| list.is_empty()).unwrap_or_default()
    }

    /// Whether any needs to know what an element has in it in the end.
    pub fn looks_ahead(&self) -> bool {
        self.0
            .iter()
            .flatten()
            .any(|test| matches!(test, Test::Place(Counting::FromLast, ..) | Test::OnlyChild | Test::Empty))
    }

    /// Tests an element within the `outer` ones, and adds it to its `siblings`.
    pub fn test(&self, element: &Element, outer: &[Element], siblings: &mut Children) -> Passed {
        siblings.count += 1;
        *siblings.by_name.entry(element.name.clone()).or_default() += 1;
        let mut passed = Passed::default();
        for (step, tests) in self.0.iter().enumerate() {
            let mut each = tests.iter().map(|test| test.of(element, &passed, outer, siblings));
            let least = each.try_fold(Truth::Yes, |least, truth| (truth > Truth::No).then(|| least.min(truth)));
            passed.0.extend(least.map(|truth| (step, truth)));
        }
        for (&step, &truth) in &passed.0 {
            siblings.all.0.insert(step, truth.max(siblings.all.step(step)));
        }
        siblings.last = passed.clone();
        passed
    }

    fn list(&mut self, rest: &mut &str, nesting: usize) -> Option<Vec<Selector>> {
        let mut all = vec![self.chain(rest, nesting)?];
        while take(rest, ",") {
            all.push(self.chain(rest, nesting)?);
        }
        Some(all)
    }

    fn chain(&mut self, rest: &mut &str, nesting: usize) -> Option<Selector> {
        let (mut relative, mut specificity) = (None, 0_u64);
        loop {
            *rest = rest.trim_start();
            let mut tests = Vec::new();
            while rest.starts_with(|sign: char| !sign.is_whitespace() && !",)>+~".contains(sign)) {
                let (test, weight) = self.test_in(rest, nesting)?;
                tests.push(test);
                specificity = specificity.saturating_add(weight);
            }
            tests.first()?;
            tests.extend(relative);
            self.0.push(tests);
            let last_step = self.0.len() - 1;
            *rest = rest.trim_start();
            if rest.is_empty() || rest.starts_with([',', ')']) {
                return Some(Selector { last_step, specificity });
            }
            let sign = ['>', '+', '~'].into_iter().find(|sign| take(rest, sign.encode_utf8(&mut [0])));
            relative = Some(Test::Relative(sign.unwrap_or(' '), last_step));
        }
    }

    /// The next test, and its specificity.
    fn test_in(&mut self, rest: &mut &str, nesting: usize) -> Option<(Test, u64)> {
        let [of_id, of_class, of_name] = WEIGHTS;
        Some(if take(rest, "*") {
            (Test::Fixed(Truth::Yes), 0)
        } else if take(rest, "#") {
            (Test::Attribute("id".into(), Some('='), word(rest)?, true), of_id)
        } else if take(rest, ".") {
            (Test::Attribute("class".into(), Some('~'), word(rest)?, true), of_class)
        } else if take(rest, "[") {
            (attribute(rest)?, of_class)
        } else if take(rest, ":") {
            let (is_part, name) = (take(rest, ":"), word(rest)?.to_ascii_lowercase());
            if is_one_of("not is where", &name) && nesting < MOST_NESTING && take(rest, "(") {
                let list = self.list(rest, nesting + 1).filter(|_| take(rest, ")"))?;
                let weight = list.iter().map(|it| it.specificity).max().filter(|_| name != "where");
                return Some((if name == "not" { Test::None(list) } else { Test::Any(list) }, weight.unwrap_or(0)));
            }
            let argument = bracketed(rest)?;
            let test = if is_part || is_one_of(NEVER, &name) { Test::Fixed(Truth::No) } else { state(&name, argument) };
            (test, of_class)
        } else {
            (Test::Name(word(rest)?), of_name)
        })
    }
}

impl Test {
    fn of(&self, element: &Element, passed: &Passed, outer: &[Element], siblings: &Children) -> Truth {
        let any = |list: &[Selector]| list.iter().map(|&it| passed.has(it)).max().unwrap_or_default();
        match *self {
            Self::Fixed(truth) => truth,
            Self::Name(ref name) => Truth::of(element.name.eq_ignore_ascii_case(name)),
            Self::Attribute(ref name, sign, ref wanted, is_exact) => {
                Truth::of(element.get(name).is_some_and(|value| {
                    if is_exact { fits(value, sign, wanted) } else { fits(&value.to_ascii_lowercase(), sign, wanted) }
                }))
            }
            Self::Relative('>', step) => outer.last().map(|parent| parent.passed.step(step)).unwrap_or_default(),
            Self::Relative('+', step) => siblings.last.step(step),
            Self::Relative('~', step) => siblings.all.step(step),
            Self::Relative(_, step) => outer.iter().map(|it| it.passed.step(step)).max().unwrap_or_default(),
            Self::Place(counting, a, b) => {
                let place = match counting {
                    Counting::FromFirst => Some(siblings.count),
                    Counting::FromLast => {
                        siblings.total.and_then(|total| (total.children as usize + 1).checked_sub(siblings.count))
                    }
                    Counting::OfItsName => siblings.by_name.get(&element.name).copied(),
                };
                let is_reached = |gap: i64| gap == 0 || gap.signum() == a.signum() && gap % a == 0;
                place.map_or(Truth::Perhaps, |place| Truth::of(is_reached(place as i64 - b)))
            }
            Self::OnlyChild => siblings.total.map_or(Truth::Perhaps, |total| Truth::of(total.children == 1)),
            Self::Empty => {
                element.children.total.map_or(Truth::Perhaps, |it| Truth::of(it.children == 0 && !it.has_text))
            }
            Self::Any(ref list) => any(list),
            Self::None(ref list) => any(list).opposite(),
        }
    }
}

fn fits(value: &str, sign: Option<char>, wanted: &str) -> bool {
    match sign {
        None => true,
        Some('~') => value.split_ascii_whitespace().any(|word| word == wanted),
        Some('|') => value.strip_prefix(wanted).is_some_and(|rest| rest.is_empty() || rest.starts_with('-')),
        Some('^') => !wanted.is_empty() && value.starts_with(wanted),
        Some('$') => !wanted.is_empty() && value.ends_with(wanted),
        Some('*') => !wanted.is_empty() && value.contains(wanted),
        Some(_) => value == wanted,
    }
}

/// What follows a colon.
fn state(name: &str, argument: &str) -> Test {
    let place = |counting| formula(argument).map_or(Test::Fixed(Truth::Perhaps), |(a, b)| Test::Place(counting, a, b));
    match name {
        "root" => Test::Name("html".into()),
        "link" | "any-link" => Test::Attribute("href".into(), None, String::new(), true),
        "checked" | "disabled" | "required" | "open" => Test::Attribute(name.into(), None, String::new(), true),
        "first-child" => Test::Place(Counting::FromFirst, 0, 1),
        "last-child" => Test::Place(Counting::FromLast, 0, 1),
        "only-child" => Test::OnlyChild,
        "empty" => Test::Empty,
        "first-of-type" => Test::Place(Counting::OfItsName, 0, 1),
        "nth-child" => place(Counting::FromFirst),
        "nth-last-child" => place(Counting::FromLast),
        "nth-of-type" => place(Counting::OfItsName),
        _ => Test::Fixed(Truth::Perhaps),
    }
}

/// The two numbers of `2n + 1`.
fn formula(text: &str) -> Option<(i64, i64)> {
    let text = text.to_ascii_lowercase().replace(' ', "").replace("odd", "2n+1").replace("even", "2n");
    let (a, b) = text.split_once('n').unwrap_or(("0", &text));
    let a: i32 =
        if a.ends_with(|sign: char| sign.is_ascii_digit()) { a.parse() } else { format!("{a}1").parse() }.ok()?;
    let b: i32 = if b.is_empty() { 0 } else { b.parse().ok()? };
    Some((a.into(), b.into()))
}

/// What follows `[`.
fn attribute(rest: &mut &str) -> Option<Test> {
    let mut quote = None;
    let inner;
    (inner, *rest) = rest.split_once(|sign| {
        if quote.take_if(|open| *open == sign).is_none() && "\"'".contains(sign) {
            quote.get_or_insert(sign);
        }
        sign == ']' && quote.is_none()
    })?;
    let Some((name, value)) = inner.split_once('=') else {
        return Some(Test::Attribute(inner.trim().to_ascii_lowercase(), None, String::new(), true));
    };
    let sign = name.chars().last().filter(|&sign| "~|^$*".contains(sign)).unwrap_or('=');
    let (name, mut value) = (name.trim_end_matches(sign).trim().to_ascii_lowercase(), value.trim());
    let (value, flag) = match ["\"", "'"].into_iter().find(|quote| take(&mut value, quote)) {
        Some(quote) => value.split_once(quote).map(|(value, flag)| (value.to_owned(), flag))?,
        None => (word(&mut value)?, value),
    };
    let is_exact = !flag.trim().eq_ignore_ascii_case("i");
    Some(Test::Attribute(name, Some(sign), if is_exact { value } else { value.to_ascii_lowercase() }, is_exact))
}

/// A name, without its escapes.
fn word(rest: &mut &str) -> Option<String> {
    let mut word = String::new();
    loop {
        let is_escaped = take(rest, "\\");
        let digits = rest.bytes().take(if is_escaped { 6 } else { 0 }).take_while(u8::is_ascii_hexdigit).count();
        let belongs = |sign: &char| is_escaped || !sign.is_ascii() || sign.is_alphanumeric() || "-_".contains(*sign);
        if digits > 0 {
            word.push(char::from_u32(u32::from_str_radix(&rest[..digits], 16).ok()?)?);
            *rest = &rest[digits..];
            take(rest, " ");
        } else if let Some(sign) = rest.chars().next().filter(belongs) {
            word.push(sign);
            *rest = &rest[sign.len_utf8()..];
        } else {
            return Some(word).filter(|word| !word.is_empty());
        }
    }
}

/// What stands in the brackets that come next, if any do.
fn bracketed<'a>(rest: &mut &'a str) -> Option<&'a str> {
    if !take(rest, "(") {
        return Some("");
    }
    let mut open = 1;
    let inner;
    (inner, *rest) = rest.split_once(|sign| {
        open += i32::from(sign == '(') - i32::from(sign == ')');
        open == 0
    })?;
    Some(inner)
}

fn take(rest: &mut &str, start: &str) -> bool {
    rest.strip_prefix(start).map(|after| *rest = after).is_some()
}
