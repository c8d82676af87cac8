//! Which selectors match each element of a page, worked out as its start tag goes by.
//!
//! A selector is a chain of steps, each of which tests one element. An element notes the steps that it has passed, and
//! later ones look those up. So no selector is ever tried again from its start. What a test must know of later elements comes
//! from an earlier reading of the page, as a [`Family`].

use std::collections::BTreeMap;

use super::elements::Element;
use super::is_one_of;

/// Of functions within functions.
const MOST_NESTING: usize = 8;
/// Nobody has touched the page, and no rule for a part of an element is one for the element.
const NEVER: &str = "hover active focus focus-within focus-visible target visited before after first-line first-letter \
    host host-context fullscreen modal popover-open autofill user-invalid user-valid";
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
pub struct Selectors {
    steps: Vec<Vec<Test>>,
    /// The steps within `:has()`, in the order in which they are written. Each has a bit in [`Family::links`].
    links: Vec<Link>,
}

/// Some relative of this kind must pass this step, and then have the next link too, unless this is the last.
struct Link {
    sign: char,
    step: usize,
    is_last: bool,
}

/// One of them.
#[derive(Clone, Copy)]
pub struct Selector {
    last_step: usize,
    pub specificity: u64,
    /// It picks its elements by a name or an attribute, and so not all of a page.
    pub is_narrow: bool,
    /// It is for this part of its elements, and not for them.
    pub part: Option<Part>,
}

/// What a sheet can add to an element.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Marker,
    Before,
    After,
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
    /// How many elements it is within.
    pub depth: u16,
    /// A number for its name. Once [settled](Selectors::settle), its place from the last of that name.
    pub namesakes: u32,
    /// The links whose steps it passes. Once settled, those that it has.
    pub links: u64,
}

enum Test {
    Fixed(Truth),
    Part(Part),
    Name(String),
    /// A name, the sign before `=` or that itself, a value, and whether capitals count.
    Attribute(String, Option<char>, String, bool),
    /// One of ` `, `>`, `+` and `~`, and the step that such a relative must have passed.
    Relative(char, usize),
    /// Its place is `a n + b` for some n.
    Place(Counting, i64, i64),
    OnlyChild,
    OnlyOfItsName,
    Empty,
    /// Any of these links.
    Has(u64),
    Any(Vec<Selector>),
    None(Vec<Selector>),
}

#[derive(Clone, Copy, PartialEq)]
enum Counting {
    FromFirst,
    FromLast,
    OfItsName,
    FromLastOfItsName,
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
        self.steps.iter().flatten().any(Test::looks_ahead)
    }

    /// For [`Family::links`].
    pub fn links_of(&self, passed: &Passed) -> u64 {
        self.mask(|link| passed.step(link.step) == Truth::Yes)
    }

    fn mask(&self, is_in: impl Fn(&Link) -> bool) -> u64 {
        self.links.iter().enumerate().map(|(at, link)| u64::from(is_in(link)) << at).sum()
    }

    /// Works out what follows each element of a whole page, from the last to the first.
    pub fn settle(&self, families: &mut [Family]) {
        /// Of the later siblings, the links that the next one completes, that any does, and that any or one within it does.
        #[derive(Default)]
        struct Later(u64, u64, u64, BTreeMap<u32, u32>);
        let [within, child, next, sibling] = [' ', '>', '+', '~'].map(|sign| self.mask(|link| link.sign == sign));
        let (last, mut by_depth) = (self.mask(|link| link.is_last), Vec::<Later>::new());
        for family in families.iter_mut().skip(1).rev() {
            by_depth.resize_with(usize::from(family.depth) + 2, Later::default);
            let Later(_, children, descendants, _) = by_depth.pop().unwrap_or_default();
            let later = &mut by_depth[usize::from(family.depth)];
            let has = descendants & within | children & child | later.0 & next | later.1 & sibling;
            let completed = family.links & (has >> 1 | last);
            (later.0, later.1, later.2) = (completed, later.1 | completed, later.2 | completed | descendants);
            let namesakes = later.3.entry(family.namesakes).or_default();
            *namesakes += 1;
            (family.links, family.namesakes) = (has, *namesakes);
        }
    }

    /// Tests an element within the `outer` ones, and adds it to its `siblings`.
    pub fn test(&self, element: &Element, outer: &[Element], siblings: &mut Children) -> Passed {
        siblings.count += 1;
        *siblings.by_name.entry(element.name.clone()).or_default() += 1;
        let mut passed = Passed::default();
        for (step, tests) in self.steps.iter().enumerate() {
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
            let selector = self.step(rest, nesting, relative)?;
            specificity = specificity.saturating_add(selector.specificity);
            if rest.is_empty() || rest.starts_with([',', ')']) {
                return Some(Selector { specificity, ..selector });
            }
            selector.part.is_none().then_some(())?;
            relative = Some(Test::Relative(sign(rest), selector.last_step));
        }
    }

    /// The tests of one element.
    fn step(&mut self, rest: &mut &str, nesting: usize, relative: Option<Test>) -> Option<Selector> {
        *rest = rest.trim_start();
        let (mut tests, mut specificity) = (Vec::new(), 0_u64);
        while rest.starts_with(|sign: char| !sign.is_whitespace() && !",)>+~".contains(sign)) {
            let (test, weight) = self.test_in(rest, nesting)?;
            tests.push(test);
            specificity = specificity.saturating_add(weight);
        }
        tests.first()?;
        let is_narrow = tests.iter().any(|test| matches!(test, Test::Name(_) | Test::Attribute(..)));
        let part = tests.iter().find_map(|test| if let Test::Part(part) = test { Some(*part) } else { None });
        tests.extend(relative);
        self.steps.push(tests);
        *rest = rest.trim_start();
        Some(Selector { last_step: self.steps.len() - 1, specificity, is_narrow, part })
    }

    /// What follows `:has(`, and its specificity.
    fn has(&mut self, rest: &mut &str, nesting: usize) -> Option<(Test, u64)> {
        let (first_step, mut links, mut firsts, mut weight, mut most) =
            (self.steps.len(), Vec::new(), vec![0], 0_u64, 0);
        loop {
            *rest = rest.trim_start();
            let (sign, selector) = (sign(rest), self.step(rest, nesting, None)?);
            links.push(Link { sign, step: selector.last_step, is_last: rest.starts_with([',', ')']) });
            weight = weight.saturating_add(selector.specificity);
            most = most.max(weight);
            if take(rest, ")") {
                break;
            } else if take(rest, ",") {
                firsts.push(links.len());
                weight = 0;
            }
        }
        let is_unknown = |test: &Test| test.looks_ahead() || matches!(test, Test::Fixed(Truth::Perhaps));
        if self.steps[first_step..].iter().flatten().any(is_unknown)
            || self.links.len() + links.len() > u64::BITS as usize
        {
            return Some((Test::Fixed(Truth::Perhaps), most));
        }
        let mask = firsts.iter().map(|first| 1 << (self.links.len() + first)).sum();
        self.links.append(&mut links);
        Some((Test::Has(mask), most))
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
            if name == "has" && nesting < MOST_NESTING && take(rest, "(") {
                return self.has(rest, nesting + 1);
            }
            if is_one_of("not is where", &name) && nesting < MOST_NESTING && take(rest, "(") {
                let list = self.list(rest, nesting + 1).filter(|_| take(rest, ")"))?;
                let weight = list.iter().map(|it| it.specificity).max().filter(|_| name != "where");
                return Some((if name == "not" { Test::None(list) } else { Test::Any(list) }, weight.unwrap_or(0)));
            }
            let argument = bracketed(rest)?;
            let test = match &*name {
                "marker" if nesting == 0 && is_part => Test::Part(Part::Marker),
                "before" if nesting == 0 => Test::Part(Part::Before),
                "after" if nesting == 0 => Test::Part(Part::After),
                _ if is_part || name.starts_with('-') || is_one_of(NEVER, &name) => Test::Fixed(Truth::No),
                _ => state(&name, argument),
            };
            (test, of_class)
        } else {
            (Test::Name(word(rest)?), of_name)
        })
    }
}

impl Test {
    fn looks_ahead(&self) -> bool {
        matches!(
            self,
            Self::Place(Counting::FromLast | Counting::FromLastOfItsName, ..)
                | Self::OnlyChild
                | Self::OnlyOfItsName
                | Self::Empty
                | Self::Has(_)
        )
    }

    fn of(&self, element: &Element, passed: &Passed, outer: &[Element], siblings: &Children) -> Truth {
        let any = |list: &[Selector]| list.iter().map(|&it| passed.has(it)).max().unwrap_or_default();
        match *self {
            Self::Fixed(truth) => truth,
            Self::Part(_) => Truth::Yes,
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
                    Counting::FromLastOfItsName => element.children.total.map(|own| own.namesakes as usize),
                };
                let is_reached = |gap: i64| gap == 0 || gap.signum() == a.signum() && gap % a == 0;
                place.map_or(Truth::Perhaps, |place| Truth::of(is_reached(place as i64 - b)))
            }
            Self::OnlyChild => siblings.total.map_or(Truth::Perhaps, |total| Truth::of(total.children == 1)),
            Self::OnlyOfItsName => element.children.total.map_or(Truth::Perhaps, |own| {
                Truth::of(own.namesakes == 1 && siblings.by_name.get(&element.name) == Some(&1))
            }),
            Self::Has(links) => element.children.total.map_or(Truth::Perhaps, |own| Truth::of(own.links & links != 0)),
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
        "last-of-type" => Test::Place(Counting::FromLastOfItsName, 0, 1),
        "only-of-type" => Test::OnlyOfItsName,
        "nth-last-of-type" => place(Counting::FromLastOfItsName),
        // As it is once the page's scripts have run.
        "defined" => Test::Fixed(Truth::Yes),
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

/// The sign between two steps.
fn sign(rest: &mut &str) -> char {
    ['>', '+', '~'].into_iter().find(|sign| take(rest, sign.encode_utf8(&mut [0]))).unwrap_or(' ')
}

fn take(rest: &mut &str, start: &str) -> bool {
    rest.strip_prefix(start).map(|after| *rest = after).is_some()
}
