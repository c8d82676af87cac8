use crate::guide::Shell;

#[test]
fn a_host_builds_its_servers_once_and_never_founds_them_again() {
    let mut shell = Shell::new();
    shell.run(
        r#"plan() { lanternfold cluster plan $1 --servers localhost --relays localhost --librarians localhost \
            --port $PORT --documents 100 --slot-bytes 8192; }
        host() { rm -f out; lanternfold cluster run plan localhost --data data >out & HOST=$!
            until grep -qs started out; do kill -0 $HOST; sleep 0.1; done; }
        plan plan; plan other; cp -r plan untouched; chmod -R a+r plan/hosts; host
        for node in data/nodes/*; do lanternfold node wait $node; done
        lanternfold --profile plan/reader.toml get doc-000042 -o first
        lanternfold --profile plan/writer.toml put first
        kill $HOST; wait $HOST; diff -r plan untouched
        rm -r data/data/server-*/*; host"#,
    );
    // Founded again, they would be ready at once, and the write would be gone without a word.
    shell.refuses("node wait data/nodes/server-00 --for 3s", 4, "waiting for enough servers");
    shell.run("kill $HOST; wait $HOST");
    shell.refuses("cluster run other localhost --data data", 2, "belongs to another plan");
}

#[test]
fn a_librarians_host_that_starts_before_etcd_waits_for_it() {
    Shell::new().run(
        r#"ETCD=http://127.0.0.1:$((PORT + 1)) PEER=http://127.0.0.1:$((PORT + 2))
        lanternfold cluster plan plan --servers 127.0.0.2 --librarians localhost --port $PORT --etcd $ETCD
        lanternfold cluster run plan localhost --data data >out 2>&1 & HOST=$!
        says() { until grep -qs "$1" out; do kill -0 $HOST || { cat out; false; }; sleep 0.1; done; }
        says "Waiting .* for etcd at $ETCD"
        etcd --data-dir etcd --listen-client-urls $ETCD --advertise-client-urls $ETCD --listen-peer-urls $PEER 2>log &
        says started; kill $HOST; wait $HOST"#,
    );
}
