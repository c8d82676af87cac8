# Bug 1500: one dead name server cut the librarians off from etcd

**Fixed.** A review of the core, made within the project, found it.

With the first name server down a look-up takes 5 s. The HTTP client's own look-up was dropped with each call, after 2.9 s, so once the connection had broken all writes were refused.

**Fix.** Nodes' HTTP clients find their hosts as the transport does, which keeps a late answer. That covers etcd, the sign-in provider and the fronts behind the page's host.

**Test.** The case `1500-…`, for etcd alone.
