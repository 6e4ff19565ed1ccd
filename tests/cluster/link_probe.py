"""Measures a link from inside a site, with nothing of farsolve's.

    link_probe.py serve             answers each message with one byte
    link_probe.py time HOST BYTES   prints the seconds that the quickest of a few messages took
    link_probe.py tell HOST WORD    sends a datagram, which the server prints
"""

import socket
import sys
import threading
import time

PORT = 9000


def answer(connection: socket.socket) -> None:
    with connection, connection.makefile("rb") as stream:
        while header := stream.read(8):
            stream.read(int.from_bytes(header, "big"))
            connection.sendall(b".")


def print_datagrams(inbox: socket.socket) -> None:
    while True:
        print(inbox.recv(100).decode(), flush=True)


def serve() -> None:
    inbox = socket.socket(type=socket.SOCK_DGRAM)
    inbox.bind(("", PORT))
    threading.Thread(target=print_datagrams, args=[inbox]).start()
    listener = socket.create_server(("", PORT))
    print("listening", flush=True)
    while True:
        threading.Thread(target=answer, args=[listener.accept()[0]]).start()


def time_message(connection: socket.socket, size: int) -> float:
    message = size.to_bytes(8, "big") + bytes(size)
    start = time.monotonic()
    connection.sendall(message)
    assert connection.recv(1)
    return time.monotonic() - start


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve"]:
            serve()
        case ["time", host, size]:
            with socket.create_connection((host, PORT)) as server:
                print(min(time_message(server, int(size)) for _ in range(3)))
        case ["tell", host, word]:
            socket.socket(type=socket.SOCK_DGRAM).sendto(word.encode(), (host, PORT))
