"""Each request to the receiver, over TLS, hangs in another way. The node must drop each in time, keep no socket, and go on. The control never hangs."""
import socket, ssl
from rig import *


def story(c):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "key.pem", "-out", "ca.pem", "-subj", "/CN=localhost",
                    "-addext", "subjectAltName=DNS:localhost"], cwd=c.dir, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(os.path.join(c.dir, "ca.pem"), os.path.join(c.dir, "key.pem"))
    c.options["receiver-ca"] = os.path.join(c.dir, "ca.pem")
    c.begin()
    ways, links, taken = [], [], []

    def talk(link, way):
        try:
            if way == "handshake":
                return links.append(link)
            link = tls.wrap_socket(link, server_side=True)
            if way == "unread":
                return links.append(link)
            file = link.makefile("rb")
            file.readline()
            body = file.read(int(http.client.parse_headers(file)["content-length"]))
            if way != "header" and body.startswith(b"["):
                taken.extend(json.loads(body))
            link.sendall({"header": b"HTTP/1.1 200 OK\r\nX: ", "body": b"HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n",
                          None: b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"}[way])
            while way:
                time.sleep(1)
                link.sendall(b"x")
        except (OSError, TypeError):
            pass

    def accept(server):
        while True:
            link, way = server.accept()[0], ways.pop() if ways else None
            if way:
                say("a request hangs at:", way)
            threading.Thread(target=talk, args=(link, way), daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", PORT + 40)),), daemon=True).start()
    c.operate("settings", "feed=https://localhost:%d" % (PORT + 40), "feed-secret=" + webhook_secret())
    time.sleep(3)
    ways.extend(() if CONTROL else ("handshake", "unread", "header", "body") * 2)
    orders = parallel(lambda n: c.accepted("customer-%d" % n, "key")["id"], range(200))
    began = time.time()
    done = until(lambda: set(orders) <= {each["subject"] for each in taken if "captured" in each["type"]}, 80)
    time.sleep(2)
    left = [line for line in open("/proc/net/tcp6").read().splitlines() + open("/proc/net/tcp").read().splitlines()
            if line.split()[2].endswith(":%04X" % (PORT + 40)) and line.split()[3] in ("01", "08")]
    say("done" if done else "not done", "after %.0f s, with %d sockets left" % (time.time() - began, len(left)))
    return (not done or left) and "a hung request was not given up"


main(story, founders=1, shards=4)
