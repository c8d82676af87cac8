use std::collections::{BTreeMap, VecDeque};

/// The latest values that fit a budget of bytes.
pub struct Recent<K, V> {
    values: BTreeMap<K, V>,
    arrivals: VecDeque<(K, usize)>,
    bytes: usize,
    budget: usize,
}

impl<K: Ord + Clone, V: Clone> Recent<K, V> {
    /// An empty cache that holds up to `budget` bytes.
    pub fn new(budget: usize) -> Self {
        Self { values: BTreeMap::new(), arrivals: VecDeque::new(), bytes: 0, budget }
    }

    /// The value for this key, if it is still held.
    pub fn get(&self, key: &K) -> Option<V> {
        self.values.get(key).cloned()
    }

    /// Keeps a value that takes so many bytes, and drops the oldest until the budget is met.
    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        if self.values.insert(key.clone(), value).is_none() {
            self.arrivals.push_back((key, bytes));
            self.bytes += bytes;
        }
        while self.bytes > self.budget
            && let Some((oldest, bytes)) = self.arrivals.pop_front()
        {
            self.values.remove(&oldest);
            self.bytes -= bytes;
        }
    }

    /// Drops this key's value. That is quickest for the oldest.
    pub fn remove(&mut self, key: &K) {
        self.values.remove(key);
        let at = self.arrivals.iter().position(|(other, _)| other == key);
        self.bytes -= at.and_then(|at| self.arrivals.remove(at)).map_or(0, |(_, bytes)| bytes);
    }

    /// Drops the values that are not wanted.
    pub fn retain(&mut self, wanted: impl Fn(&K, &V) -> bool) {
        self.values.retain(|key, value| wanted(key, value));
        self.arrivals.retain(|(key, _)| self.values.contains_key(key));
        self.bytes = self.arrivals.iter().map(|(_, bytes)| bytes).sum();
    }
}
