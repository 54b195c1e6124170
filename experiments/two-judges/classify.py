"""Sorts the differences between two judges' transcripts of the recorded stories."""
import sys,glob,re,collections,os,bisect
def parse(text,wide):
    T=collections.defaultdict(lambda:([],[]))
    for l in text.splitlines():
        w=l.split(' ')
        if len(w)<4: continue
        rule=w[0].split('/')[0]; late='/' in w[0]
        key=(rule,'' if rule in wide else w[1])
        if w[3] in('proven','possible'): T[key][0].append((float(w[2].split('..')[0]),w[3],tuple(w[4:]),late,'..' in w[2]))
        else:
            a,b=w[2].split('..'); T[key][1].append((float(a),float(b),w[3],late))
    return T
def status(spans,viol,t):
    s=[x for x in spans if x[0]<=t<x[1]]
    u=[x[2] for x in s if x[2]!='clear']
    if u: return u[0]
    if s: return 'clear'
    before=[v[0] for v in viol if v[0]<=t and not v[3]]
    if before and not any(max(before)<x[1]<=t and not x[3] for x in spans) and (any(x[0]>t for x in spans) or any(v[0]>t for v in viol)): return 'violated'
    return 'tail' if before and not any(max(before)<x[1] for x in spans) else 'none'
def diff(rules,old,new):
    m=re.search(r'epsilon"?: *"?([\d.]+)(ms|us|µs|s)',rules); eps=float(m[1])*{'ms':1,'s':1000}.get(m[2],.001)
    chunks=re.split(r'name: *',rules)[1:]
    name=lambda c:re.match(r'"?([\w-]+)',c)[1]
    wide={name(c) for c in chunks if 'over: all' in c}
    if 'over: all' in rules and not wide: wide={name(c) for c in chunks}
    loose=wide|{name(c) for c in chunks if 'for:' in rules}
    O,N=parse(old,wide),parse(new,wide); out={}
    for key in sorted(set(O)|set(N)):
        (ov,os_),(nv,ns)=O[key],N[key]
        if len(os_)+len(ns)+len(ov)+len(nv)>1500: os_=ns=[]
        def note(k,t): out.setdefault(k,f"{key[0]} {key[1]} {t}")
        oc,nc={v[2]:v for v in ov},{v[2]:v for v in nv}
        for mine,theirs,tv,ts,word in((ov,nc,nv,ns,'lost'),(nv,oc,ov,os_,'new')):
            for v in mine:
                o=theirs.get(v[2])
                if o is None and key[0] in loose:
                    near=[x for x in tv if abs(x[0]-v[0])<=2*eps] or ([max((x for x in tv if x[0]<=v[0]),default=None)] if status(ts,tv,v[0]+1e-3) in('violated','tail') else [])
                    if near: o=max(near,key=lambda x:x[1])
                    if o and v[1]=='possible': continue
                if o is None and any(x[4] for x in tv): continue
                if o is None: note(f"{word} {v[1]} in {status(ts,tv,v[0]+1e-3)}",v[0])
                elif v[1]=='proven' and o[1]!='proven': note(f"{word} proof",v[0])
        cuts=sorted({t for x in os_+ns for t in x[:2]}|{v[0] for v in (ov+nv if os_ or ns else [])})
        for a,b in zip(cuts,cuts[1:]):
            if b-a<=2*eps+.01: continue
            x,y=status(os_,ov,(a+b)/2),status(ns,nv,(a+b)/2)
            if x!=y and {x,y}!={'tail','violated'}: note(f"{x}->{y}",f"{a}..{b}")
    return out
def load(p):
    parts=open(p).read().split('====\n'); n=p[:-6]+'.new'
    return parts,open(n).read().split('====\n') if os.path.exists(n) else ['FAILED hang']
def family(parts):
    r=parts[0]
    k='count' if 'at_least' in r or 'sum:' in r else 'all' if 'over: all' in r else 'pair'
    return k+('+for' if 'for:' in r else '')
if __name__=='__main__':
    C=collections.defaultdict(list); n=same=alike=0
    for p in sorted(glob.glob(os.environ.get('D','stories')+'/*.story')):
        parts,new=load(p); b=os.path.basename(p)[:-6]; n+=1
        if new[0].startswith('FAILED'): C['FAILED '+('change' if 'change at' in parts[1] else new[0][7:50].split('\n')[0])].append((len(parts[1]),b,'',family(parts))); continue
        if new[0]==parts[2]: same+=1; continue
        d=diff(parts[0],parts[2],new[0])
        alike+=not d
        sk='S ' if ' skew' in parts[2]+new[0] else '  '
        for k,where in d.items(): C[sk+k].append((len(parts[1]),b,where,family(parts)))
    print(n,'stories',same,'same',alike,'alike')
    for k in sorted(C):
        tests={}
        for x in sorted(C[k]): tests.setdefault(x[1].rsplit('.',1)[0],x)
        if len(sys.argv)>1 and not re.search(sys.argv[1],k): continue
        print(f"{k:28} {len(C[k]):4} in {len(tests):3} tests",dict(collections.Counter(x[3] for x in tests.values())))
        if len(sys.argv)>1:
            for x in list(tests.values())[:int(sys.argv[2])]: print('     ',x[0],x[3],x[1],'@',x[2])
