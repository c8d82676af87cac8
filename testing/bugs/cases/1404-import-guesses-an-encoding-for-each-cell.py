"""A Russian spreadsheet's CSV (Windows-1251) has whole sentences, which leave no doubt of its encoding, and short names and texts.
Each row must be stored as it is, or refused. control: it is saved as UTF-8."""

from harness.local import PILOT, Up
from harness.scene import CONTROL, verdict, write

sentence = "Суд отказал в удовлетворении иска полностью, поскольку истец не представил доказательств."
rows = {"Решение суда": sentence, "Дело № 5": sentence, "Иск": sentence, "Определение": "Суд"}
table = "name;text\r\n" + "".join(f"{name};{text}\r\n" for name, text in rows.items())
library = Up(*PILOT)
done = library.writer("import", write("table.csv", table.encode("utf-8" if CONTROL else "cp1251")))
held = {name: library.get(name).decode() for name in library.names()}
wrong = {name: text[:12] for name, text in held.items() if rows.get(name) != text}
verdict(not wrong and (held == rows or done.code == 2), "no name or text that the table lacks", f"{wrong}; {done}")
