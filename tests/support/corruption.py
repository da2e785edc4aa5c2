"""Damages files in place, as a failing disk does."""


def flip_byte(path):
    with path.open("r+b") as file:
        offset = file.seek(path.stat().st_size // 4)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))
