"""Gives the feed and the spans servers with good and bad certificates, odd URLs and odd answers. The control has only the good one."""
import socket, ssl
from rig import *


def openssl(c, *words):
    subprocess.run(["openssl", *words], cwd=c.dir, check=True, capture_output=True)


def context(c, name, names, signed=True):
    openssl(c, "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", name + ".key", "-out", name + ".pem", "-subj", "/CN=" + name,
            "-addext", "subjectAltName=" + names, "-addext", "basicConstraints=CA:FALSE", *(("-CA", "ca.pem", "-CAkey", "ca.key") if signed else ()))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(os.path.join(c.dir, name + ".pem"), os.path.join(c.dir, name + ".key"))
    return tls


def serve(port, tls, seen, answer=b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"):
    def talk(link):
        try:
            link = tls.wrap_socket(link, server_side=True)
            file = link.makefile("rb")
            while line := file.readline():
                headers = http.client.parse_headers(file)
                seen.append((line.split()[1].decode(), dict(headers), file.read(int(headers["content-length"]))))
                link.sendall(answer)
        except OSError:
            pass

    def accept(server):
        while True:
            threading.Thread(target=talk, args=(server.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


def story(c):
    openssl(c, "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "ca.key", "-out", "ca.pem", "-subj", "/CN=ca")
    c.options["receiver-ca"] = os.path.join(c.dir, "ca.pem")
    c.begin()
    good = context(c, "good", "DNS:localhost,IP:127.0.0.1")
    cases = [("good", good, "localhost", "/hook", True, ()),
             ("by address", good, "127.0.0.1", "", True, ()),
             ("query", good, "localhost", "/a%2Fb/%7E?code=a%2Bb+c==&x", True, ()),
             ("two slashes", good, "localhost", "//hook", True, ()),
             ("other name", context(c, "other", "DNS:other.test"), "localhost", "/hook", False, ()),
             ("other name, by address", context(c, "other2", "DNS:other.test"), "127.0.0.1", "/hook", False, ()),
             ("other CA", context(c, "self", "DNS:localhost", False), "localhost", "/hook", False, ()),
             ("early hints", good, "localhost", "/hook", True, (b"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200\r\nContent-Length: 0\r\n\r\n",)),
             ("204 with a body", good, "localhost", "/hook", True, (b"HTTP/1.1 204 OK\r\nContent-Length: 2\r\n\r\nok",))]
    wrong = []
    for n, (name, tls, host, path, should, answer) in enumerate(cases[:1] if CONTROL else cases):
        seen, base = [], "https://%s:%d" % (host, PORT + 10 + n)
        serve(PORT + 10 + n, tls, seen, *answer)
        code, text = c.operate("settings", "feed=" + base + path, "feed-secret=" + webhook_secret(), check=False)
        c.operate("settings", "otlp-endpoint=" + base, "otlp-headers=authorization=Bearer%20key")
        c.ask("GET", "/v1/me", more={"traceparent": "00-%s-%s-01" % (secrets.token_hex(16), secrets.token_hex(8))})
        spans = bool(until(lambda: any(each[0] == "/v1/traces" for each in seen), 3))
        say(name, "feed:", code, text[-170:] if code else "", "spans:", spans, {each[0] for each in seen})
        if (code == 0) != should or spans != should:
            wrong.append(name)
    return wrong and "wrong: " + ", ".join(wrong)


main(story, founders=1, shards=1)
