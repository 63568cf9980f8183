"""A small catalog, whose prices and text change under searches that filter, sort and count by them."""

import random

from clients import brief

PRODUCTS, CHANGING, HOT, DELETABLE = 240, 160, 40, 16
COLOURS, BRANDS, TAGS = ("red", "green", "blue", "grey"), 6, 5
SHOP_MAPPING = {
    "mappings": {
        "properties": {"title": {"type": "text"}}
        | {name: {"type": "keyword"} for name in ("brand", "tags")}
        | {name: {"type": "long"} for name in ("u", "price", "stock")}
    }
}
FACETS = {
    "brand": {"terms": {"field": "brand", "size": 50}, "aggs": {"price": {"stats": {"field": "price"}}}},
    "tags": {"terms": {"field": "tags", "size": 50}, "aggs": {"price": {"stats": {"field": "price"}}}},
}


def prices_of(brand):
    """Every write keeps the price within its brand's, so a filter for any other pair must find nothing."""
    return {"gte": brand * 1000, "lt": (brand + 1) * 1000}


def draw_clauses():
    brand, other = random.sample(range(BRANDS), 2)
    colour, of_brand = {"match": {"title": random.choice(COLOURS)}}, {"term": {"brand": f"b{brand}"}}
    return random.choice(
        [
            [],
            [colour],
            [of_brand],
            [colour, of_brand],
            [colour, {"range": {"price": {"gte": random.randrange(BRANDS * 1000)}}}],
            [{"term": {"tags": f"t{random.randrange(TAGS)}"}}, {"range": {"stock": {"gte": 5}}}],
            [of_brand, {"range": {"price": prices_of(brand)}}],
            [of_brand, {"range": {"price": prices_of(other)}}],
        ]
    )


class Shop:
    """Makes the writes and the searches of the index `s`."""

    def __init__(self, clients):
        self.clients, self.titles = clients, {}

    def _values(self):
        brand = random.randrange(BRANDS)
        return {
            "u": next(self.clients.unique),
            "brand": f"b{brand}",
            "price": prices_of(brand)["gte"] + random.randrange(1000),
            "tags": [f"t{n}" for n in random.sample(range(TAGS), random.randrange(4))],
        }

    def _new_title(self, id_):
        """There are few, so that a product often returns to a text that an older segment still holds."""
        self.titles[id_] = f"{random.choice(COLOURS)} lamp {id_}"
        return {"title": self.titles[id_]}

    def _upsert(self, id_, title):
        return {"op": "upsert", "id": id_, "doc": title | self._values() | {"stock": random.randrange(10)}}

    def catalog(self):
        return [self._upsert(f"k{n}", self._new_title(f"k{n}")) for n in range(PRODUCTS)]

    def change(self):
        number = random.randrange(random.choice([HOT, CHANGING]))
        id_, draw = f"k{number}", random.random()
        if number < DELETABLE and draw < 0.12:
            return {"op": "delete", "id": id_}
        if draw < 0.5:
            return {"op": "set", "id": id_, "doc": self._values()}
        if draw < 0.6:
            return {"op": "add", "id": id_, "doc": {"u": next(self.clients.unique), "stock": random.choice([-1, 1])}}
        if draw < 0.8:
            return self._upsert(id_, {"title": self.titles[id_]})
        if draw < 0.9:
            return self._upsert(id_, self._new_title(id_))
        return {"op": "set", "id": id_, "doc": self._new_title(id_) | self._values()}

    def refresh(self):
        self.clients.history.add("refresh", **brief(self.clients.api.attempt("POST", "/s/_refresh")))

    def browse(self, node=None):
        clauses, order = draw_clauses(), random.choice([None, "asc", "desc"])
        size = random.choice([0, 5, 20, 20, PRODUCTS if clauses or random.random() < 0.3 else 20])
        body = {
            "query": {"bool": {random.choice(["must", "filter"]): clauses}},
            "size": size,
            "track_total_hits": True,
            "version": True,
            "seq_no_primary_term": True,
        }
        body |= {"sort": [{"price": order}]} if order else {}
        body |= {"aggs": FACETS} if random.random() < 0.6 else {}
        preference = random.choice(["", f"?preference=p{random.randrange(1000)}"])
        result = self.clients.api.attempt("POST", "/s/_search" + preference, body, node=node)
        answer = result["body"]
        found = answer.get("hits", {})
        hits = [
            {"id": hit["_id"], "state": [hit["_version"], hit["_seq_no"], hit["_source"]], "sort": hit.get("sort")}
            for hit in found.get("hits", [])
        ]
        facets = {
            field: {
                bucket["key"]: [bucket["doc_count"], *(bucket["price"][name] for name in ("min", "max", "sum"))]
                for bucket in facet["buckets"]
            }
            for field, facet in answer.get("aggregations", {}).items()
        }
        return self.clients.history.add(
            "browse",
            clauses=clauses,
            order=order,
            size=size,
            faceted=list(body.get("aggs", [])),
            **brief(result, hits=hits, total=found.get("total"), facets=facets),
        )
